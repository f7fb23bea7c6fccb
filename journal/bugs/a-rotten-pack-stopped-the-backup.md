# A rotten pack stopped the backup

**Symptom.** One bit flipped on an S3 server's disk, in a pack whose generation the storage nodes still had. The pack was never uploaded again, its shard uploaded nothing more, and no restore point came. No message named the object.

**Found by** an independent test of the operator's tools, at `e59ec510`. The stop came with `739c623d`.

**Cause.** That server checks its own bytes, and fails the request. The owner took that for an outage, and repeated [its read-back](a-damaged-pack-went-unnoticed.md) for ever in the shard's only place for an upload.

**Fix.** If the bucket serves a generation's head and fails on a pack, the owner uploads the generation again. A read-back that fails gives way to other uploads. A failed read names its object.

A head that is not served is not replaced, and neither `verify` nor `accept-loss` counts any such object as lost. The failure may pass, and a new head lacks the ledgers that only earlier restore points need. The operator removes the object, which then counts as missing.

**Cost.** A passing failure in a read-back costs one upload.

**Tests.** The cases `backup/unserved-pack-is-uploaded-again` and `backup/unserved-head-stops-no-upload`.
