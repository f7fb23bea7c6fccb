# A node whose journal had no room never answered a fence

**Symptom.** A shard waited for ever for a seat that was running, because another seat had restarted. The simulator showed it in 4 of
20,000 seeds, with tiny journals on disks that stayed full.

**Cause.** The answer waited for entries that the journal could not write. Room could come only from a trim, and a trim only from an owner.

**Fix.** While the journal is stuck for lack of room, a node answers at once, without the entries that are not synced. It turns their
acknowledgements into refusals, so the old owner can never confirm them on this node's word. An entry that was synced once and then sent again stays in the answer.

**Cost.** The node keeps a list of its unsynced entries, of 48 bytes each.

**Test.** `a_journal_without_room_answers_a_fence_and_never_acknowledges_what_it_left_out` in `crates/core/storage-engine/tests/node/full.rs`.
