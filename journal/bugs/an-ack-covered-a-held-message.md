# An ack covered a message that a transaction held

**Found** by two independent tests with Java's stock client, one of billing and one that checked a record of requests. It needs no fault.

**How it showed.** A transaction held a message and was later aborted. The message never came again, and the backlog was zero. The manual's example with a dead letter policy lost 1 to 4 of 20,000 scans.

**Cause.** The dispatcher hid held messages: it marked them as acked in a batch's delivery, and let an Exclusive consumer pass a held entry. Java's ack of the rest of a batch is for the whole entry, and a cumulative ack is for all before it. A dead letter and `reconsumeLater` are such acks.

**Fix.** Nothing unacked is hidden any more (`subscription/dispatcher/held.rs`). No part of a batch is sent while another is held, and an Exclusive consumer waits at a held entry as a Failover one does. That needs no memory, so it holds for every kind of ack, after the abort, and after a takeover.

We did not build the other way, which is to remember what was hidden and to spare it. Java's late ack of the old delivery and its ack of the new one are the same bytes, so that must either lose a message or undo an ack. It would also need a sync before each such delivery.

**Cost.** An aborted message waits for the other transactions that hold a part of its batch, where Pulsar sends it at once. An Exclusive worker that reconnects with a transaction open gets nothing more until that has ended.

**Tests.** The first three of `pulsar/src/tests/held_acks.rs`. The simulator's billing checks that no delivery hides a scan whose commit nobody has asked for.
