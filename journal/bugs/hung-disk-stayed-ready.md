# A node with a hung disk stayed ready

**Symptom.** A storage node whose syncs never returned was still ready after three minutes, and nobody made a third copy of what it held.

**Cause.** The disk counted as hung only if no task of the reconciler finished, and some of those never touch the disk. `/ready` did not ask at all.

**Fix.** The disk has also hung while one commit of the journal has lasted 20 s. The node then lets its lease end, and says why at `/ready`.

**Cost.** A disk that stalls for that long and recovers may have its generations copied needlessly.

**Test.** `a_node_is_hung_from_twenty_seconds_into_a_commit_until_that_ends` in `storage-engine/tests/node/requests.rs`.
