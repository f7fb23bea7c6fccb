# A batched message came again just after its ack had committed

**Struck: no broker sends one.** An independent test saw it in 5 of 322 histories, as the order in which an application received things. Those histories were not kept.

**The likely path.** A consumer reconnects with a message of a batch in hand, so the batch is sent again, and waits in the client's queue. The worker then acks its old copy in a transaction, and commits. Only then does it take the second copy from the queue.
That delivery was right when it was sent. The copy cannot be committed again: its ack fails with `TransactionConflict`.

**How we checked the other path.** The simulator's billing had judged only what is billed. It now also judges each delivery at the moment when a broker writes it, against the commits that any worker had heard of by then (`sim/src/billing/committed_acks.rs`). Its workers ack parts of batches as Java and as both releases of Go do, and reconnect in mid-transaction. No seed has shown such a delivery.
