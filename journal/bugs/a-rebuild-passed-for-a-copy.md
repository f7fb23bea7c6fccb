# A rebuilt cluster can take itself for a copy

**Open.** Found by an independent test of the operator's tools, within 13 rounds of two quick crashes and a rebuild. The brokers log that a copy has used the bucket, `restore` warns of it, and nothing is deleted there any more. No data is lost.

**The cause,** as a trace shows. The newest restore point ended in a generation of the previous owner's. That had since been trimmed, and deleted from every disk. A rebuild knows only the tenures that the newest contents or some disk still name, so `has_other_history` found the generation `GivenUp`.

**Why it stays.** A true copy looks the same: the original's later generations are on none of its disks. To tell them apart, each generation's contents must list where the earlier tenures ended, which is a new format. To excuse both would let a copy delete the original's history. No fix was tried.

**The test** is `known_issue_a_rebuilt_store_knows_a_tenure_that_is_wholly_trimmed`. It shows the cause; two scripted cases on real processes did not reach that state.
