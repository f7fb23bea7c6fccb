# A read waited for dead nodes, and nobody was told

**Found by** `operator/silent-read`. With all three holders of an old generation down, a reader waited for as long as they were. No metric rose, and the
broker logged nothing, although promise 2 says that such a read raises an alert.

**Cause.** A read raised an alert only if every holder had denied the entry, or had lost its disk. A holder that was down was taken for one that might yet answer.

**Fix.** A read notes since when all the holders that might have its entry have been out of reach. After five seconds its shard counts as stuck, and the alert
names the generation and those nodes. The shard goes on serving everything else, and the alert ends with the read. It cost nothing.

**Test.** `a_read_whose_holders_are_all_down_raises_an_alert_until_one_returns`.
