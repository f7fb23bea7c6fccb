# A stuck shard blamed the storage nodes for a missing object

**Found by** an independent test. A restored shard's state lay in an object that the bucket had lost, and the log told the operator to bring back storage nodes.

**Cause.** Only a shard that was serving asked its reads what they waited for. One that was still loading had a fixed sentence.

**Fix.** A loading shard asks them too, and so names the object.

**Test.** The case `backup/stuck-shard-names-the-bucket`.
