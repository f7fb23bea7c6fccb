# Pulsar's rule dropped messages that the application had never numbered

**Symptom.** With deduplication turned on, acknowledged messages were not stored, under chosen and generated names alike.

- A Go producer that eight goroutines shared lost a fifth of 20,000, with no fault. Delayed messages and batches by key did the same.
- A Python producer lost 100 of 300 if its broker restarted before its first receipt. It also lost a batch that a delayed message overtook.
- A named producer of pulsar-rs lost the beginning of every run but the first.

**Cause.** The rule assumes that new messages come with rising sequence IDs. Go takes an ID before it queues the send. The C++ client, which
Python's is built on, takes up the broker's count at every attach until it has had a receipt or been told more than -1. pulsar-rs counts from zero.

**Fix.** `deduplication/count.rs`. Under the rule, a name of such a client keeps the IDs that its producer is not known to have used, and a send
with one of those is stored. They are saved with each checkpoint and rebuilt by the replay, since an overtaken send may first reach a later owner.

- For Go they are the gaps between the IDs that it has sent, including those inside batches that can be read.
- For C++, a reconnection that may have caused a recount opens all IDs above the answer. A pong, and a send after it, close them again.
- pulsar-rs is judged by its bytes alone, without the publish time. So the policy now has its resends under a chosen name stored once.

**Rejected.** To apply the rule only to chosen names leaves those unprotected, and ends deduplication for an application that numbers its
messages but has no name. To keep the gaps only in memory either loses a send at a takeover or, in doubt, stores just the retries that a takeover causes.
To tell C++ 0 instead of -1 stops the recount, but an application that resumes after its last ID would skip its first message.

**Cost.** The state ledger has a new record, `Counted`, written only under the rule. A producer's gaps take 4 to 8 KB if its IDs are sparse or
its batches compressed, and 32 KB at most. Go's batches are parsed twice more. A new Python producer is pinged after each of its first receipts.
The broker cannot see who chose an ID, so three kinds of repeat are now stored where Pulsar drops them:

- In Go, one that begins inside a compressed or encrypted batch, until the producer repeats the first ID of one.
- In Go, one that lies over 512 gaps back, once the producer has sent out of order.
- In Python, one above the answer to a reconnection that came before the broker knew of a receipt being read, until the next pong.

**What remains.** A Go producer that has never sent out of order gives up a gap once 128 later gaps are open, or sparse IDs would pile up. Its
very first overtaken send would have to wait that long. A Python producer is taken to have had a receipt once it has answered a ping behind
one. That is wrong if all those sends had timed out, and it then loses its connection before a further receipt.

**Test.** `pulsar/src/tests/counting.rs`.
