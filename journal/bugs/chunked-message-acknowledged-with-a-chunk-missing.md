# A chunked message was acknowledged with a chunk missing

**Symptom.** Go sent one message of 12 MB into an outage of 30.3 s, was told that it was stored, and nobody could read it. Java did the same
when a sender was blocked on a full queue in mid-message. Two programs under one name lost a message, or a reader got one made of both.

**Cause.** Clients report only the outcome of the last chunk, and may drop an earlier one when it times out. The broker acknowledged a last
chunk without asking whether the others were stored. A message's uuid is only its producer's name and its sequence number.

**Fix.** A topic remembers which chunk each unfinished message needs next (`topic/uploads.rs`), and refuses a last chunk that is out of turn.
A message is known by its uuid, its size and its number of chunks. If the client is known to give all chunks one publish time, a chunk with
another time is a namesake's, and is refused too. A replicator is never refused, since it could not get past that.

**Cost.** The state ledger has a new record, `Uploads`. A message that is unfinished when a shard moves from an older build to this one is
refused, and so is the one that has waited longest once a topic has 1,024 unfinished. Go and C++ cannot be told to fail a send, so they repeat
a refused chunk until it times out, and their later sends wait behind it.

**Found later.**

- After an accepted loss, a message could be finished whose first chunk had been given up. The simulator found it. An owner now gives up
  every upload that began before a lost entry (`a_message_cannot_be_finished_once_an_operator_has_given_up_one_of_its_chunks`).
- Unfinished messages were charged to their namespace, but nothing stopped them at 128 KiB for each of any number of topics. A namespace that
  has overdrawn its memory now keeps 32 for each topic (`a_namespace_without_memory_keeps_few_unfinished_messages`).
- A receipt that was held, or waited for its entry's time to be saved, named no message if both the entry and its fingerprint had gone
  meanwhile. The ids of deleted ledgers are now kept while receipts wait (`a_receipt_that_has_waited_names_its_entry_although_that_is_gone`).
- A replicator's last chunk is stored even after its message has been given up, and that message is lost.
  The simulator excuses just that. [A replicator is now awaited for a week](a-replicators-outage-lost-a-chunked-message.md).
- On any client, a chunk that is older than the one before it is now taken for a namesake's (`a_chunk_that_is_older_than_the_one_before_it_is_a_namesakes`).
  A newer one cannot be told from the next chunk of a client that dates each anew, since all else in the two is alike. So on unknown clients
  namesakes could still mix, [until such a message counted as contested](unknown-namesakes-mixed-their-chunks.md).

**Tests.** `a_last_chunk_is_refused_unless_all_the_others_are_stored`, `a_namesakes_chunks_complete_no_message`. The simulator's chunks now
share their message's key, times and size, as real ones do. It fails on a last chunk that is stored without the others, and on a refusal that
has no reason.
