# A Kafka group skipped the records that it held

**Found by** a model tester, with the default settings of librdkafka, Sarama and KafkaJS, and no fault.

**How it showed.** A group had committed in one partition while another was quiet. It was restarted, and 100 records came to each meanwhile. The quiet partition was held, but the group got 100 of the 200 records. Kafka does the same.

**Cause.** Those clients commit only where they have had a record. A member that is told no offset applies `auto.offset.reset`, which by default skips to the end.

**Fix.** A hold without an offset remembers an index at which its partition was empty. That is where the group stood, whether it begins at the earliest or at the latest, so a member is told it. A partition that a growth adds was empty at its start. Only a connection that has been given an assignment is told so. Tools and monitors still see no offset but those that were committed.

**What is left.** If the quiet partition had older records, the group stood either before them or after them, and no request says which. The first guess would replay history that a group has chosen to skip, and the second would lose it for a group that wanted it. So such a member is told nothing, as is a consumer that chooses its own partitions. `auto.offset.reset=earliest` is safe in every case.

**What it costs.** A member that asks for its own committed offsets can be told one that it has not committed.

**Tests.** `a_member_goes_on_where_a_partition_without_an_offset_was_empty`, and `known_issue_a_member_is_told_no_place_in_a_quiet_partition_with_history`.
