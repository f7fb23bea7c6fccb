# Kafka's settings and a topic's retention disagreed

**Found by** model testers, with librdkafka's admin client.

**How it showed.** In each case the calls succeeded.

| Trigger | What happened |
|---|---|
| The broker is killed during CreateTopics with `cleanup.policy=compact`, and the call is repeated | 4 to 6 of 72 topics said `compact`, and lost their record to the namespace's retention. |
| An operator shortens the retention of a topic with `retention.ms=-1`, and Kafka's admin sets -1 again | Nothing changed, and 0 of 100 records were left. |
| An operator lifts a topic's retention, and Kafka's admin then sets only `retention.bytes` | An old `retention.ms` came back, and 0 of 100 records were left. |
| `retention.ms` is set and deleted again | The topic had lost its time to live, whether that was its own or its namespace's. |

**Cause.** A call was a script of up to four requests, which could stop anywhere. It took the settings that were remembered among the properties for the retention in force, so it skipped an equal value and wrote back a stale one. With any limit it wrote a time to live of 0.

**Fix.** A creation or a change is one request and one transaction, which writes the properties and the retention together. `records::kafka_settings` is the whole rule. A change always writes the limit that it names, and leaves the other as it is. What a setting lifts by implication, such as the namespace's time to live, gets the value `WAIVED`. That never replaces a topic's own time to live, and ends with the settings. A setting without a value is now refused, as in Kafka, where it used to count as a deletion.

At first `compact` used that value too, and a tester found that its end then gave a topic the limit that it had been created without. What only that policy lifts now has the value `SUSPENDED`.

**What it costs.** The admin API has one more route, `kafkaSettings`. Setting one limit on a topic that exists no longer lifts the other limit that it inherits. A topic whose time to live an earlier build has set to 0 keeps that. One that such a build has compacted goes on keeping everything when that policy ends, until its limits are set again.

**Tests.** Those of `records::kafka_settings`, `a_topic_is_created_with_its_retention_in_one_write_and_deleting_it_refunds_both` and `of_two_changes_of_kafkas_settings_at_once_neither_undoes_the_other`.
