# Pulsar's rule dropped messages that the application had never numbered

**Symptom.** With deduplication turned on, acknowledged messages were not stored, under chosen and generated names alike.

- A Go producer that eight goroutines shared lost a fifth of 20,000, with no fault. Delayed messages and batches by key did the same.
- A Python producer lost 100 of 300 if its broker restarted before its first receipt. It also lost a batch that a delayed message overtook.
- A named producer of pulsar-rs lost the beginning of every run but the first.

**Cause.** The rule assumes that new messages come with rising sequence IDs. Go takes an ID before it queues the send. The C++ client, which
Python's is built on, takes up the broker's count at every attach until it has had a receipt or been told more than -1. pulsar-rs counts from zero.

**Fix.** `deduplication/quirks/own_count.rs`. Under the rule, a name of such a client keeps the IDs that its producer is not known to have used, and a send
with one of those is stored. They are saved with each checkpoint and rebuilt by the replay, since an overtaken send may first reach a later owner.

- For Go they are the gaps between the IDs that it has sent, including those inside batches that can be read.
- For C++, a reconnection that may have caused a recount opens all IDs above the answer. A pong, and a send after it, close them again.
- pulsar-rs is judged by its bytes alone, without the publish time. So the policy now has its resends under a chosen name stored once.

**Rejected.** To apply the rule only to chosen names leaves those unprotected, and ends deduplication for an application that numbers its
messages but has no name. To keep the gaps only in memory either loses a send at a takeover or, in doubt, stores just the retries that a takeover causes.
To tell C++ 0 instead of -1 stops the recount, but an application that resumes after its last ID would skip its first message.

**Why the rule must spare them.** Take a Go producer whose frames carry the IDs 0, 2 and 1. Either a goroutine was overtaken, and its application, which chose nothing, is owed all three.
Or the application chose those IDs, and Pulsar's rule would drop the last. Nothing in a frame says who chose its ID. So the rule as Pulsar has it cannot be kept without
acknowledging and losing the first application's message. The second gets a message stored, once, that had never been stored before.

**Cost.** The state ledger has a new record, `Counted`, written only under the rule. A producer's gaps take 32 to 64 KB if its IDs are sparse or
its batches encrypted. Go's batches are parsed twice more. A new Python producer is pinged after each of its first receipts.
The broker cannot see who chose an ID, so three kinds of repeat are now stored where Pulsar drops them:

- One that [is in an encrypted batch](a-batch-hid-its-numbers.md), or whose original was.
- In Go, one that lies over 1,024 gaps back, if the producer has sent out of order or its batches cannot be read.
- In Python, one above the answer to a reconnection that came before the broker knew of a receipt being read, until the next pong.

**What the first fix got wrong.**

- It gave up a gap once 128 later ones were open, and each compressed batch leaves one. A delayed message takes its ID before it waits in a queue of
  1,000, so it could still be lost. Gaps are now never given up where batches cannot be read, and otherwise only behind 1,024 later ones.
- It merged gaps too soon where batches had sparse IDs, so an application that repeated its last thousand messages had half of them doubled.
- It judged a batch by its first ID, as Pulsar does for these clients. One that began with a repeat lost its new messages. If it can be read, it is now
  stored whole, with the repeats, as a batch of Java's would be. That in turn doubled the last batch of a Go application that restarted and repeated it, since a
  new producer's count begins behind that batch's first ID. [The count now remembers where the earlier producer really ended](a-batch-hid-its-numbers.md).
- It took any answered ping to show that Python had had a receipt, even one whose send had timed out. A receipt that is a second late now shows nothing.
- It still dropped Go's very first overtaken send if over 1,024 others had been passed over and none had come, since an application that leaves out IDs seemed
  to send the same frames. It does not: the client dates a send as it takes the ID, so an overtaken send is no younger than the entry at which its gap was
  given up, and an application's repeat is. That entry's publish time is now saved in `Counted`. Only a producer whose clock is set back just then defeats it.
- It believed a prompt receipt although the send had waited in the client or the network for nearly its timeout, or the receipt then did. A receipt now shows
  nothing if its send's publish time is a second old, or if it is still unread after five to ten seconds. So a producer whose clock is behind is pinged more,
  and may have a repeat stored just after each reconnection.

- No timing proves that a receipt was taken. A producer whose every receipt left in time, and still came after its send had timed out, counted again at its next reconnection, and lost
  as many messages as it resent. Its first new ID was the first that it resent, which is also what an application's own repeat would have. [That is now mended too](python-ignored-every-receipt.md).

**Test.** `pulsar/src/tests/counting.rs`.
