# A takeover restarted the patrol

**Symptom.** The newest of a quiet shard's eight large generations was damaged in the bucket. After one restart of its broker it was not uploaded again within the promised day, and with daily restarts it would never have been.

**Found by** an independent test of the operator's tools, at `e59ec510`.

**Cause.** [A round](a-damaged-pack-went-unnoticed.md) took a day, and each owner began it with the oldest generation.

**Fix.** A generation's turns follow from its number, its size and the wall clock, so they need no state. It has two a day, in case one falls into an outage.

**Cost.** Large generations are downloaded twice as often.

**Test.** `each_large_generation_is_read_back_within_a_day_however_often_its_owner_changes`.
