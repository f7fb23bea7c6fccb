# One client's questions could crowd a broker's claims out of etcd

**Symptom.** While a client pipelined `PartitionedMetadata`, a broker's claims and rolls could be turned down before they left it.

**Found by** reading, and then a script: 70,000 questions on one connection became 70,000 requests in flight.

**Cause.** Each question is a read of etcd. Their only bound was the broker's 65,536 requests in flight, which claims and rolls share.

**Fix.** A lane has at most 2,048 in flight, and the rest queue. Answering them from the watch instead was written first, and
dropped: in a burst it would have called a new topic plain where its namespace makes topics partitioned.
The catalogue has since been given [its own thread](../catalogue-isolation.md), and the queue is now at [its gate](../control-work.md).

**Test.** `a_flood_of_questions_waits_at_the_gate_and_not_in_etcd`, and
`a_burst_of_questions_from_every_producer_goes_to_the_catalogue_and_none_is_guessed`.
