# The promise check's own faults, and its loose spots

**Verdict: two reported wrong answers were the check's own, and both causes are mended. Four excuses now need evidence that they did not need before, and billing meets the default rule for batches.**
`make promises-self-test` plants each of these with and without its cause.

## Two faults of the check

**An ack's receipt seemed to come before its second sync.** The tap listened for IP, and such a socket gets a packet as it arrives, which can be after the receiver has read it. A trial with both kinds of socket found 20 to 216 of
200,000 packets dated after they had been read, by up to 136 µs, and none on a socket for all protocols. `ack-sync-quorum` counts only writes that begin after the ack's date, and a real record had margins of 84 and 134 µs.
The tap now takes each packet as it is sent. That dates receipts earlier too, so the check has become stricter on that side.

**A Python reader seemed to be told too early that there is no more.** That client makes the answer up when its question fails. The excuse took a reply that the tap had seen for one that the client had heard, though the tap sees packets
before the firewall does. A reply now counts as unheard if the firewall was dropping that broker's packets to the clients at that moment. In return the client must always have logged the failure of that call, which was asked only under TLS.

Neither original record was kept, so both causes are the likeliest ones, and not proven for those two findings.

## The loose spots

| What was accepted | What is needed now |
|---|---|
| An expired message, at any time during a restore or a hand-over | `retention confirm` listed that namespace's limit, and the consumer opened between the restore and that listing. |
| An exit with the right words, from the start of such a procedure until 2 s after it | The status is 1, and etcd was running on the backup, or a hand-over that succeeded was under way. |
| Dropped packets, for the whole of `lose-receipts`, which includes a restart | The firewall notes each rule's own start and end. |
| Any end of a client's connection to a door | A fault or a move, and the client's log line |
| A pattern consumer's failed subscribe, whenever it was logged | It was logged during a fault or just after one. Unless it stops Java's queue of updates, the topic existed by then. |
| Half a line anywhere in the record of syncs | Each run of a node marks its start, and only the line before a mark may be torn. |
| A write that a kill cut short, as synced when it began | It counts from its node's next start, since the process that was killed cannot have vouched for it. |

All of billing's producers used to declare `unmixed-batches`, and each transaction billed one scan, so no batch had two messages. Now a transaction bills up to three, and one worker has default settings.
In one run that worker had 319 batches refused, and the worker with the declaration had 944 stored. `batch-rule` judges both, and `whole-commits` looks for every invoice of a transaction.

`ttl-not-late` follows promise 4's new term for an entry that a takeover recovers. It counts from the takeover only if a fault was active within a second of the receipt.

## The leads

| Lead | What it is |
|---|---|
| One publish waited 45 s after a cold start with two storage nodes absent. | 14 short cold starts showed it once: a shard with two live seats served nothing until 60 ms after the roll call, and went on with new seats under the same owner. That fits [a roll that meets the loss of etcd](bugs/a-roll-waits-for-etcd.md), which has its test. It is the server's stall, so it gets no excuse. |
| A reader of pulsar-rs failed for good with an error about a closed channel. | It is [the end of its stream](bugs/pulsar-rs-ends-its-stream.md) in other words. `clients/rust-reader-is-told-of-an-outage` provokes those words every time. |
| A consumer of Go's failed with an error about a closed connection. | Struck, by reading. The client has just two such errors that the check did not know, both ending in "when con closed". It returns them from a first attach, which it never repeats, as its page says. The excuse needs a connection that ended during that call. |
| A starved broker once ended itself. | The new scenario `starved` gives a broker about 2% of a core for 20 s at a time. Its shards moved, no publish waited 3 s, and it never ended itself. The watchdog needs one thread to stand still while another runs, and a broker then logs where it stood. |
