# A wrong clock expired what a restore point needed

**Found by** reading the design of the backup.

**Cause.** A generation's mark of expiry had its owner's time, and was compared with points that had the keeper's.

**Fix.** A mark is no earlier than the newest point in the bucket, so every point that exists is deleted before the generation. Only a point that is being written at that very moment still relies on a margin.

**Test.** `a_restore_point_keeps_its_generations_whatever_its_keepers_clock_said`.
