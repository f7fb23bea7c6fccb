# Transactions

**Verdict: store only how a transaction ends, and let its participants ask. That takes two syncs in a row, where Pulsar takes six. It stands.**

**The problem.** Harbormesh acks a scan and publishes an invoice. A crash between the two billed twice or never. Pulsar's transactions took about 500 ms on disks with 50 ms syncs, and probes with stock clients found five faults in them:

| Pulsar 4.2.4 | Here |
|---|---|
| Go's aborted messages are delivered. | The broker stores the transaction's ID itself, in a field of its own. |
| With deduplication, a retry after an abort vanishes. | Fingerprints cover the ID, and the rule by number ignores such sends. |
| A send after the commit stalls the topic. | It is stored as plain, without the ID. |
| A repeated commit is "not found". | It succeeds for six hours. |
| Clients mix transactions, and plain messages, in one batch. | Go's batch is refused. A plain message in an open transaction's batch cannot be seen, and **an abort still loses it**. |

**The roofline.** The message and the ack must be durable before the outcome, since a client may commit from another process. So two syncs in a row are the least.

## The options

The rejected ones were not built.

| Question | Chosen | Rejected |
|---|---|---|
| What a coordinator stores | Blocks of IDs in advance, and outcomes as ranges. A successor takes every undecided ID in a block for open. | A sync for each begin and add: four in a row. It was the fallback if the model had failed. |
| Who starts a conversation | The participant, which asks about each ID that it meets. | The coordinator, at each add. Takeovers need the question anyway, so that would be a second path. |
| A call on the wrong lane | The lane forwards it, and repeats it until it is answered. | Error 20. Go retries only if its connection closes, which its producers share. |
| When an abort is answered | Once it is confirmed. A participant whose answer depends on the outcome asks first. | After all participants have heard. One shard's takeover would delay it, and a successor does not know them. |
| Aborted messages | Ranges in the topic's state, which each subscription skips when it gets there. | Markers in the topic, which cost an entry for each participant. |
| Links between lanes | One-way, ordered and lossy, on the client port, with the node's certificate and the cluster's ID. Askers repeat. | The errands' HTTP, which passes through the control thread. |

A new kind of message between lanes is a new variant of `Letter`.

## Figures

`make transactions` acks a scan and publishes an invoice with Java, on three brokers and three storage nodes. These runs are rough: 6 s each, with data in memory, at a high priority on a machine with a load of over 200.
Pulsar batched its transaction logs, and warmed up for only 25 s. Our build followed no profile.

| | Ledgerline | Pulsar 4.2.4 |
|---|--:|--:|
| 128 workers, commits a second | 8,481; 8,186 | 915; 1,015 |
| Their p99, ms | 35; 38 | 398; 420 |
| Aborted with no fault | 14; 32 | 0; 0 |
| One worker's p50, ms | 3.0 | 21 |

Our aborts have the errors of a shard that moves, which fails the acks under way. In one earlier run, the slowest transaction across a broker's kill took 272 ms.
Not measured: real or slow disks, and what the feature costs a plain message.

## How we know

- The model has 46,185 states, and catches eight flaws.
- One simulator seed in eight bills scans; `--billing` makes it all. Seeds catch 13 planted bugs, each within 300 seeds. Two more need a rare order of events, so scripted tests catch them.
- Java billed a million scans once each through 29 kills and pauses, and Go through 145.
- Flink 1.18's exactly-once sink delivered 20,000 of 20,000, with two kills between a checkpoint and its commit.

The simulator sends no cumulative ack in a transaction, and the promise check bills only with Java.

## What went wrong

- **A plain send was lost.** Go labels it with its last transaction's ID. Stored so, it counted as aborted after a takeover, once the coordinator had forgotten the commit. Seed 1,547 found it before it landed.
- [A late send wedged Java's producer](bugs/a-late-send-wedged-javas-producer.md).
- **Go cannot end a transaction in which an ack has failed**, so each conflict held a topic's consumers until the timeout. The broker now aborts it.
- **Our own example billed twice.** Java's consumer of several partitions drops the transaction from a cumulative ack. The example now acks singly, and a Failover consumer waits at a held message to keep its order.
- We expected Go's ack of a batch to name its own messages. It names every one that it has ever acked, aborted ones too, so only the newest counts.
  [Its plain acks do the same](bugs/gos-plain-ack-covers-an-aborted-one.md), so a subscription refuses them once it has seen a transaction.
- A Failover consumer that had become a standby went on holding what it had queued, so a redeployment billed out of order. Its acks are now refused: 0 of 22 redeployments broke the order, against 5 of 19.
