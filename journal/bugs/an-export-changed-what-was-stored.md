# An export changed what was stored

**Found by** a model tester who followed the manual at `1ecf8a5c`.

**How it showed.** Under a JSON schema, `consume --json` changed 44 of 1,000 doubles and rounded 953 of 1,000 decimals. Three days of Kafka's records were all exported under the last day. A null value looked empty, and a binary key or header could not be told from text. An export of a misspelt topic succeeded, and created it.

**Causes.** The JSON parser turned every number into a double, by an algorithm that may miss the last bit. The command read a batch with a reader of its own, which knew only keys and properties, and dated each message by its entry. Its reader allowed the topic's creation, as every consumer does.

**Fix.** A number stays text until the schema calls it a double, or a double spells it exactly (`records/src/avro/json.rs`). The command reads messages as Kafka's fetches do, through `Part`, and `Part::time` dates them for both. A line has the event time and the marks. A reader creates nothing.

A second tester found that a range still passed over a whole batch by its entry's time, which can be earlier than a record's. Every record of Kafka's is now judged by its own.

**Elsewhere.** The console shares that decoder. It counted commas inside strings as values. Avro's decimals of over 16 bytes came out as hexadecimal, its strings were mended in silence if they were not UTF-8, and its names were cut at 64 characters. All four are mended.

**Rejected.** The parser's feature `arbitrary_precision` would have changed how every other crate reads JSON.

**Cost.** Nested JSON is scanned once for each level of its depth, which is at most 64. A script that watched a topic before it existed must now create it.

**Tests.** `no_number_under_a_json_schema_changes_its_value`, `a_record_of_kafkas_has_its_own_time_and_its_marks`, and `a_pipeline_loses_nothing_and_a_misspelt_topic_is_an_error`.
