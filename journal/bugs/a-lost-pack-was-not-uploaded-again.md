# A lost pack that the disks still had was never uploaded again

**Symptom.** The bucket lost a pack of a quiet shard. No new point could be restored, `verify --bucket` failed, and `accept-loss` found nothing lost.

**Found by** an independent test of the operator's tools, at `c85e633d`.

**Cause.** A generation was read back only when it left the disks, or at a hand-over. A quiet shard's newest eight never leave.

**Fix.** In each upload's period, an owner looks for the objects of one such generation, in turn. If any is missing or has another size, it uploads that generation again as a hand-over would.

**Cost.** About two small requests for each shard in three minutes. Damage that keeps a pack's size [takes more](a-damaged-pack-went-unnoticed.md).

**Test.** The case `backup/lost-pack-is-uploaded-again`.
