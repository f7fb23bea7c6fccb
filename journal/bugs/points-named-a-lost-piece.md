# Six hours of restore points named a lost piece

**Found by** an independent test of the bucket. `verify --bucket` passed, a hand-over ended, and the restore failed.

**Cause.** Nothing read a piece back before a restore did.

**Fix.** At each beat the keeper lists its series and reads some of it back, and begins a new series if anything is wrong. It reads the whole point before it ends a hand-over. `verify --bucket` reads the newest point.

**Test.** The case `backup/points-outlive-a-lost-piece`.
