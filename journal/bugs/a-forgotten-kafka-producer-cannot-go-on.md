# A forgotten Kafka producer could not go on

**Found by** an independent test, with a shortened memory for producers. It is mended, except for librdkafka after a move.

**How it showed.** A partition forgot an idempotent producer after six to twelve hours of silence, and answered its next batch with `UNKNOWN_PRODUCER_ID`. Java's client repeated the batch until its delivery timeout, because the answer's log start offset is -1. librdkafka takes the error as fatal if a `NOT_LEADER` came first, as it did for 9 to 11 producers of 16. A topic that is deleted and created again has forgotten its producers too.

**The difficulty.** The same state arises when a second batch overtakes a first of unknown outcome. A client that then begins a new epoch sends both again, and the first could be stored twice.

| Option | Verdict |
|---|---|
| Give the log start offset 0, at which Java always begins a new epoch | Tried, and not kept, because of that double. |
| Take an old producer's batch at any number, as Kafka does | Not built. If its predecessor had been refused during a move, that one's resend would look like a repeat, and be lost. |
| Fence the refused epoch in the state ledger | Not built. It needs a new record, and does not cover a producer that is known from before a restore. |
| Let the client decide | **Chosen.** |

**Fix.** Only the client knows whether all its earlier batches have had their receipts. librdkafka asks itself that at `UNKNOWN_PRODUCER_ID`, and Java at `OUT_OF_ORDER_SEQUENCE_NUMBER`. So a batch gets the first code, and its resend on the same connection gets the second. Nothing is stored, and no client is recognised. Producers are also remembered for a week now, [as Pulsar's are](../a-week-of-names.md), while their namespace has room.

**What is left.** librdkafka never begins a new epoch for a batch that it has had to resend, and no answer changes that. We looked again at taking such a batch at any number, unless its connection has had an earlier one refused. That guard fails for a client that sends a batch to a new leader while the one before is still open at the old, as we believe Java's can, and the two would then be stored out of order. So it was not built.

**Tests.** `a_forgotten_producer_is_led_to_a_new_epoch`, and the cases `kafka/CLIENT-goes-on-when-forgotten`.
