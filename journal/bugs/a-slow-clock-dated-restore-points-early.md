# A slow clock dated restore points early

**Symptom.** A topic was deleted by mistake, and the keeper's clock then fell 30 s behind. `cluster restore --at`, with a time before the deletion, took a point from after it.

**Found by** an independent test of the operator's tools, at `cab204dd`.

**Cause.** A point was dated by its keeper's clock alone, and `--at` [believes a date that is earlier than the point's name](one-wrong-clock-blinded-the-backups-age.md).

**Fix.** A keeper whose clock is over a second behind the median of the nodes' dates its points by that median. It counts on from the last comparison by the monotonic clock, so a jump needs no new one.
No date is ever made earlier: one that is too late only makes `--at` take an older point. If most clocks are as slow, or no node answers, nothing tells.

**Test.** The case `backup/slow-clock-dates-no-point-early`. The keeper now simply goes by [the agreed time](../agreed-time.md).
