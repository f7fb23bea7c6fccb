# Drains that were begun together stopped a healthy cluster

**Found by** an independent test of [the fix for drained nodes](a-drained-node-took-messages-again.md), which made an old race harmful.

**How it showed.** Three of four nodes were drained at once, and each command found enough others in service. After a broker's restart nothing could be published or read until a drain was cancelled.

**Cause.** The command checked the other nodes in one step, and set its own node's state in another.

**Fix.** The write applies only if no other drain has been begun or cancelled since before the checks (`DrainTurn`). Otherwise they are made again.

**Test.** `of_two_drains_that_were_checked_together_only_one_begins`.
