# The numbers of Kafka's idempotent producers

**Verdict: a batch that is ahead is only sent again. A gap counts as real once one connection has resent the same batch twice with no earlier one in between. A resend is known by its numbers and a checksum. It stands.**

## The problem

A topic sees a batch whose number is not the next. It may have overtaken another, its predecessor may have been given up by the client, or the topic may have lost or forgotten the earlier ones. Each needs another answer, and the wrong one loses or doubles records. This is what the clients do, by their sources:

| Code | Java | librdkafka | franz-go | Sarama |
|---|---|---|---|---|
| `OUT_OF_ORDER_SEQUENCE_NUMBER` | Raises this partition's epoch if the batch is its oldest, and otherwise resends | Ends if the batch is its oldest. Otherwise it numbers all open batches of **all partitions** anew. | Takes a new epoch for all partitions | Fails the batch, and raises its epoch |
| `UNKNOWN_PRODUCER_ID` | Resends, while the log's start is -1 | Ends if the batch is a resend. Otherwise as above. | As above | As above |
| `NOT_ENOUGH_REPLICAS` | Resends | Resends, once none of the partition's batches is open | Resends | Resends, three times |
| A refusal for good | Raises this partition's epoch | Raises its epoch | Before 1.22.2, **uses the same numbers again** | Raises its epoch |

A new epoch makes every batch that was stored without an answer a new one. So the two harsh codes double records in partitions that had nothing to do with them.

## The options

| Option | Verdict |
|---|---|
| The harsh codes for every gap, as in Kafka | It was so, and doubled up to 493 records at a pause. |
| A code that clients retry for every gap | A producer that is forgotten, or has given a batch up, would retry until its sends expire. |
| Put the time of issue into the producer's ID, and let an old producer begin anywhere | Not built. A young producer is unknown too after a restore or a deletion. And an old one can overtake itself, which librdkafka takes for a receipt of the earlier batch. |
| Let the resends show which batch is the oldest | **Chosen.** |

A client may send a *new* batch while an earlier one is open elsewhere. But all four *resend* from their oldest open batch on. So the connection watches for a batch that has been found ahead twice, with no earlier one in between, and marks its third arrival as the oldest. If the topic does not know the producer, or its count has leapt since the producer's last batch, it stores that batch. Otherwise the gap is the client's own, and `OUT_OF_ORDER_SEQUENCE_NUMBER` is true. `UNKNOWN_PRODUCER_ID` is no longer given.

## What it endangers

A batch from far behind [is called stored](bugs/a-kafka-resend-fell-out-of-the-window.md), since what is stored has no gap. That no longer holds before the place at which a producer was taken up. So each remembered batch says how many messages precede it without a gap, and nothing before those is called stored.

The rule rests on the clients' order of resending. A client that changed its mind about the owner between every two resends, three times in a row, could have a later batch stored first. The earlier one is then refused as out of order.

## What it costs

A forgotten producer waits for two of its own retries, which is under a second in Java and librdkafka. An entry of Kafka's is 4 bytes larger, each record is checksummed once more, and the state ledger has a new record.
