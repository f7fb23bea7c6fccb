# An abort lost a plain message that had a receipt

**Found by** reading, when transactions were added, and left as a note in the manual. An independent test of billing then lost 17 to 20 of 20 plain messages, with Java's default batching and no fault.

**Cause.** Java lets a plain message join a transaction's batch, and a transaction's message join a plain one. Either way the whole entry names the transaction, so an abort made all of it void.

**Could the broker tell?** No. In 4.2.4, `hasSameTxn` admits any plain message, and a batched message's own metadata has no field for a transaction. Sequence IDs come from one counter.
A topic is added to a transaction once, with no count of messages. Nothing that a broker answers turns batching off.

| Option | Why not |
|---|---|
| Refuse only once the producer has been seen to send plainly | Its first plain message can be the one in the batch. |
| Hold the receipt until the transaction ends | The client commits only when it has all receipts. |
| Show the batch after an abort | That delivers aborted messages. |

**Fix.** A transaction's batch of two or more is refused, also after the abort, with an error that names the remedies. A batch of one cannot be mixed, although [Go's may be plain](gos-plain-send-died-with-an-abort.md). A producer or a namespace can declare that it never mixes.

**Cost.** A Java program that batches in transactions must declare that, or turn batching off. The changelog has the step.

**Tests.** `a_batch_that_may_have_a_plain_message_gets_no_receipt_before_or_after_the_abort`, and the cases `transactions/plain-send-in-an-aborted-batch` and `transactions/namespace-keeps-its-batches`.
