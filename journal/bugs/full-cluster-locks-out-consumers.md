# A full cluster locked its consumers out

**Symptom.** With all three storage nodes full, a reader could not attach: its request timed out after 30 s. Acks were
not stored either, so retention could never have freed any space. Nothing was lost, but only more disk ended the wait.

**What found it.** The first run of `full_disks_hold_writes_serve_reads_and_resume_with_room` in `tests/`, which is also
the regression test. The storage node's own tests had passed, since a full node did serve reads.

**Cause.** A shard confirms its tickets in order. The first message that no seat would take stayed at the head of the
queue, and every barrier and ack waited behind it. A full node could not be given a seat, so a takeover waited too.

**Fix.** A full node has two stages (`Room`). While half its reserve is left it still takes appends and, as a last resort,
seats. A broker that would need such a node for a quorum turns producers away with an error that says so, *before* their
messages enter the log. So the reserve goes to acks and takeovers, and consumers can drain the cluster.

Letting barriers overtake entries was rejected by reasoning: it would let readers in, but still store no ack.

**What remains.** If something else fills the disks to the last byte, or acks use up the 128 MiB, the shards stop as before,
with an alert, until there is room.
