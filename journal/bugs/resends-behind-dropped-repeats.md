# Resends behind dropped repeats lost their IDs

**Found by** an independent test of the core, with Java's client and one broker's death.

**How it showed.** Under Pulsar's deduplication an application repeated 20 old IDs, and went on with five new ones. The broker stored those and died. Their resends got the ID -1:-1.

**Cause.** A dropped repeat does not end the search for resends, so each costs a pass over the name's history. Only 16 were allowed that.

**Fix.** The bound is now on the work: four million entries for each attachment, such as 2,000 repeats over a history of 2,000. Beyond that, a resend is still dropped, but gets no ID.

**Test.** `resends_behind_many_dropped_repeats_get_their_ids`.

## When the policy changes

Two more faults stored a message twice, and lost none.

**It was turned off between a repeat and its resend.** That resend is then new, and a new send ended the search, so the resends behind it were stored again.

| Option | Outcome |
|---|---|
| Always search on past a used number | Rejected. A producer whose numbers do not rise would have a new twin taken for a resend, which is a loss. |
| Go on dropping what was published before the newest stored message | Rejected. It trusts the client's clock with a loss. |
| Save where the rule ended, and search on below that | Not enough. The repeat is then stored behind messages that were sent after it, so at a second break its resend carries the search past them. |
| **The same, and match such a producer's resends in any order** | Chosen, in `deduplication/dropped_repeats.rs`. Each entry still excuses one send, and a sorted copy of the history makes each search logarithmic. |

The saved span stays open until the producers that had sends dropped have left, since their later entries follow those sends too. A repeat is dropped only once the span is saved, so the first one after the policy
begins can cost its producer a reconnection. The record is of level 2; before an upgrade is finalized, only the owner itself knows the span. A pong no longer lets go of fingerprints whose receipts were out of order.

**It was turned on while an owner could not reach etcd.** That owner stored repeats for 7 to 20 s. The request already waited for the limits' lease, which does not help: an owner without a lease drops nothing, and goes on storing.
To have it refuse every used number instead would stall Go's ordinary producers on all topics, whose IDs overtake each other. So the request now waits until every shard's owner has heard, or has been replaced by one that has opened
a generation, and otherwise fails. An owner takes the rule up at the next send, and no longer at the next housekeeping.

One moment was [left uncovered at first](deduplication-began-between-a-claim-and-its-fences.md).

**Tests.** `resends_behind_a_dropped_repeat_are_stored_once_although_the_policy_is_turned_off` and the three after it, and the case `metadata/deduplication-begins-unheard`.
