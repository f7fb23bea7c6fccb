# What producers' names may cost

**Verdict.** Nothing that deduplication needs is forgotten to make room. A name that no answer depends on goes with its producer, time bounds the rest, and when
memory is short newcomers wait. This stands. `cargo test -p pulsar names::` repeats the counts, and `cargo test -p topics a_name_without -- --nocapture` the size of a name.

**Problem.** Names and fingerprints were a cache with a budget of their own, and a miss was a wrong answer. An independent check
[met that twice with default settings](bugs/takeover-evicted-its-own-fingerprints.md). Promise 6 excused it in three ways: a used-up share, five minutes
in a crowded namespace, and 262,144 unread receipts.

## What is kept, and for how long

Names are now part of their namespace's memory for what stays, beside its topics and attachments. They are owed, so nothing evicts them, and the refusal that
meets any new demand also meets a new name. That turns a leak into a lockout, so everything has to go by itself:

| A name without a producer | Goes |
|---|---|
| All its receipts were read, and an official client closed it | At once, or when its last sends are confirmed |
| All its receipts were read, and its connection just ended | After two minutes, so that a reconnection is not new demand |
| It has fingerprints, an unfinished chunked message, or a number under Pulsar's rule; or a takeover loaded it | After six hours |

Such a name took about 600 bytes with its fingerprints, of which 384 were fixed. It now takes 253 with one fingerprint, and is charged 260: the session is
boxed, and the index of absent names is gone, since housekeeping visits every name anyway. A namespace's 384 MiB then hold 1.5 million, which is 70 a
second for six hours on one lane.

**Six hours for Pulsar's numbers too.** A chosen name used to keep its number until memory was short. Keeping it for ever would let random names lock a namespace
out for good. Keeping it for as long as there is room is the old fault again: it works in every test, and fails in production. Pulsar forgets after six hours, so we do.

**With the rule off, a new producer is now usually told -1**, as in Pulsar. The number was a courtesy, and it was what made a pod's name immortal.

**Ages are in the snapshot.** Each takeover used to start the six hours again, so on a shard that moved every five nothing ever expired, and only eviction hid that.
A stored wall time would let one wrong clock expire everything. Owners count by their monotonic clocks and hand the sums on, which can only err towards keeping.

**A successor never judges a name by the policy.** Its view of the policies may lag, and a number that is forgotten does not come back.

## Programs that exit without closing

Their last receipts are not known to be read, so each left a name for six hours. A ping right behind the last receipt clears it, but nobody knows which is the last.

| Ping behind each receipt | Cost, by reasoning |
|---|---|
| Never | Such programs fill the lane |
| Always | A pong for every message of a slow producer, which is most of Harbormesh's |
| For an attachment's first 32 | 4 million more pongs at each start of 129,000 producers, and some at the worst moment of each failover |
| **The same, but only on a topic that a producer has left with unread receipts for a minute** | Nothing elsewhere. The first minute's programs stay for six hours |

With the Python client, 300 programs each sent 1 to 10 messages and then killed themselves. Before the topic had noticed, all 300 names stayed. Of the next 300, 14 did:
those exited before the client's thread had answered. A client that is not known to close for good is helped in the same way.

A ping *after* a close would prove nothing: the client has dropped the producer, and ignores its receipts. Nor does a clean end of the socket, which a proxy also makes.

## A producer that does not read its receipts

The usual way to slow a publisher is to leave its socket unread. Here that would deadlock, since the pong is behind the sends. Sending it away at once would strand
its fingerprints, because under a chosen name no later pong can speak for them. So it is *paused*: its sends are ignored, it is pinged behind its last receipt, and when it
answers it is told to attach again, and resends. That happens at a quarter of the room that its namespace has left, between 16,384 and 4 million receipts, or at 64 if the namespace is overdrawn.

A Java producer that sent 300,000 unbatched messages at once, in a namespace whose share was used up, was paused 18 times. No send failed, and each message was stored once and in order.

**A wrong guess** was that housekeeping could notice the pong, every five seconds. With the simulator's small limits 5 seeds of 3,000 made no progress in
time. The pong now resumes the producer itself.

## What a message costs

`pulsar/src/tests/costs.rs` under callgrind, built with `--profile soak`: 8,674 instructions a message before and 8,556 after on a usual shard, and 5,509 and 5,405
for one busy producer. A message still adds 34 bytes to the state ledger.

## Checks

The simulator's checker used to ask the brokers whether they had lost a fingerprint, and then excused every duplicate of every producer. It now excuses a second
copy only if the first is older than the stated time, or if it continues such a producer's resends. Memory excuses nothing, although in 7% of the seeds each lane has
3 to 40 KB until the faults end, and in 10% a producer is paused after 1 to 20 receipts. With the eviction of absent names put back, 7 of the first 4,000 seeds fail.

The first version of that check accused the product in 2 seeds of 80,000. In both, the resend that came too late had the bytes of an earlier message, so its second copy looked like a new one.
