# A forgotten Kafka producer cannot go on

**Open.** An independent test found it, with a shortened memory for producers.

**How it shows.** A partition forgets an idempotent producer after six to twelve hours of silence, and answers its next batch with `UNKNOWN_PRODUCER_ID`. Java's client repeats the batch until its delivery timeout, because the answer's log start offset is -1. librdkafka takes the error as fatal if a `NOT_LEADER` came first, as it did for 9 to 11 producers of 16.

**What was tried.** With a log start offset of 0, Java raises its epoch and goes on. We did not keep that. The same error answers a second batch that overtakes a first of unknown outcome, and Java would then send both again under the new epoch, so the first could be stored twice.

**The next step.** Tell the two cases apart. If a producer's ID showed when it was issued, a partition could know that an old one has nothing under way, and take its batch at any number, as Kafka does.
