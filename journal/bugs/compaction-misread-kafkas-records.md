# Compaction misread the keys and values of Kafka's records

**Found by** reading, and shown by a model tester at `1ecf8a5c`.

**How it showed.** The keys `ff 00 01` and `/wAB` were one to the compaction, and the first one's value was missing from the table. So was a key whose value was empty and not null.

**Cause.** A key that is not UTF-8 is stored in Base64 with a mark, and the compaction went by the text alone. It also took every empty value for a deletion, as Pulsar's clients expect.

**Fix.** The mark is part of a key. In a batch from Kafka's producers, only a null value deletes.

**Cost.** A Pulsar application can no longer delete a key that was set as bytes by sending its Base64 as text.

**Test.** `a_key_in_base64_is_not_its_namesake_and_only_a_null_of_kafkas_deletes`.
