# A forgotten Kafka producer could not go on

**Found by** an independent test, with a shortened memory for producers. It is mended. The first fix, which is told here, has been [replaced](../kafka-sequences.md).

**How it showed.** A partition forgot an idempotent producer after six to twelve hours of silence, and answered its next batch with `UNKNOWN_PRODUCER_ID`. Java's client repeated the batch until its delivery timeout, because the answer's log start offset is -1. librdkafka takes the error as fatal if a `NOT_LEADER` came first, as it did for 9 to 11 producers of 16. A topic that is deleted and created again has forgotten its producers too.

**The difficulty.** The same state arises when a second batch overtakes a first of unknown outcome. A client that then begins a new epoch sends both again, and the first could be stored twice.

| Option | Verdict |
|---|---|
| Give the log start offset 0, at which Java always begins a new epoch | Tried, and not kept, because of that double. |
| Take an old producer's batch at any number, as Kafka does | Not built. If its predecessor had been refused during a move, that one's resend would look like a repeat, and be lost. |
| Fence the refused epoch in the state ledger | Not built. It needs a new record, and does not cover a producer that is known from before a restore. |
| Let the client decide | **Chosen.** |

**Fix.** Only the client knows whether all its earlier batches have had their receipts. librdkafka asks itself that at `UNKNOWN_PRODUCER_ID`, and Java at `OUT_OF_ORDER_SEQUENCE_NUMBER`. So a batch gets the first code, and its resend on the same connection gets the second. Nothing is stored, and no client is recognised. Producers are also remembered for a week now, [as Pulsar's are](../a-week-of-names.md), while their namespace has room.

**What that left.** librdkafka never begins a new epoch for a batch that it has had to resend, so it still ended after a move. And where it did begin one, it did so for all its partitions, and [stored other batches twice](a-batch-that-overtook-was-called-out-of-order.md). A topic now takes such a producer up at its oldest open batch, and remembers where.

**Tests.** `a_forgotten_producer_is_taken_up_at_its_oldest_batch`, `a_batch_from_before_its_producer_was_taken_up_is_never_called_stored`, and the cases `kafka/CLIENT-goes-on-when-forgotten`.
