# A trim during a second upload stopped a shard's backups

**Found by** the simulator, in seed 93981400081643 at `e59ec510`. No restore point was published after the fifth second.

**The cause.** The bucket had lost a generation that was still on the disks, so its owner uploaded it again. One of its ledgers was trimmed meanwhile, and the holders deleted it. The upload asked them for it for ever, and a shard uploads one generation at a time.

**The fix.** When its record loses a ledger, an upload calls off its read and forgets that ledger.

**The test** is `an_upload_stops_asking_for_a_ledger_that_is_trimmed_meanwhile`.
