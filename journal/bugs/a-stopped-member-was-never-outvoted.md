# A damaged etcd member whose revision had stopped was never replaced

**How it showed.** A bit flipped in one member's copy of the key that guards every write. That member applied no write from then on, and still answered reads. Once the others
had compacted their history, its supervisor never found out.

**Cause.** The members were compared only by their hashes at the local member's revision, which the others no longer had.

**Fix.** The supervisor first reads the others' revisions, and then its own member's. All these reads are linearizable, so a sound member is never behind. One that is behind a
majority, twice in a row, gives way to them if their checksums hold (`etcd-supervisor/src/damage.rs`).

**Cost.** Three small reads for each comparison.

**Test.** `a_member_whose_revision_has_stopped_is_replaced_although_the_others_have_compacted`.

## What a comparison costs

We measured whether a hash holds up etcd's writes. With three members and 705 MB, hashing the leader took 0.5 to 0.8 s. A write through the leader waited as long, while writes
through the two others took under 60 ms, as they did without it. So a hash stops only its own member, and a client moves on to the next after 750 ms. But each supervisor begins
with its own member, and those that had started together stayed in step. They now rest for between five and ten minutes, at random. `members_that_start_together_fall_out_of_step` shows that.
