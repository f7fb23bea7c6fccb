# A slow roll used up a shard's small rolls

**Symptom.** A few expired messages stayed for half an hour, although their shard had rolled for retention only once.

**Found by** the simulator, in 1 of about 700,000 seeds.

**Cause.** A shard may roll four times in a row to free a few bytes, and then once every 30 minutes. Housekeeping asks at each look until the roll has
come, and every request was counted as a roll.

**Fix.** A generation's roll is counted once.

**Test.** `a_roll_that_is_slow_to_come_counts_as_one` in `crates/core/pulsar/src/tests/hostile.rs`.
