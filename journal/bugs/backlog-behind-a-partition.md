# A broker kept a backlog that it could not read

**Symptom.** One broker lost its links to three storage nodes of six. It wrote to the other three, so it stayed the owner, but it delivered nothing of the older messages
for as long as the partition lasted. The other brokers reached all six.

**Cause.** Only the seats of the open generation report an owner, and a broker stood aside only if it could not write.

**Fix.** A broker also stands aside once, for six seconds on end, a read has had nobody to ask while another broker was better connected (`is_outreached` in `broker/src/aside.rs`).
That one must reach a holder for which the read waits, and every node that this one reaches. So the best connected brokers never stand aside, and shards cannot come back round.
It returns when that ceases to be so.

**Cost.** The read stalls for about a quarter of a minute. All of the broker's shards move, and not only the one, because the balancer would otherwise bring it back. If each broker
lacks a node that the others reach, nothing moves, and the alert that names the nodes is the only help.

**Test.** `a_backlog_is_left_only_to_a_broker_that_reaches_a_holder_and_all_that_this_one_does` in `aside.rs`, and the case `hangs/backlog-behind-a-partition`.
