# Fourteen commits of fixes were lost

**What happened.** They were made on a side branch. One test failed on it, seed 123 of the simulator's `budgets`, so an earlier commit became 451d1bec. The branch was never merged, and no copy of it is left. Meanwhile the known issues of 451d1bec said that no loss was known.

These are the losses and wrong answers that were known then. Each had to be found again from its description.

| What was known | On the lost branch |
|---|---|
| A highly compressed message never reaches an MQTT subscriber. | Mended |
| Devices that reconnect can starve Pulsar's producers, and their attaches can be confused. | Mended |
| One duplicate at QoS 2; wills dropped at a full backlog, or doubled in one seed; a false "session present" | Open |
| Go's mixed plain and transactional acks lost a message in 2 of 192 runs under kills. | Open |
| Without a threshold for compaction, partitions that are added later lose keys to retention. | Open |
| In the simulator: a receipt on one rack just after a rebuild; an archived entry missing from the bucket; an abort that nobody asked for; a wrong message in a feed | Open |
| Seed 123 of `budgets`: aborted messages use up a tiny share of memory, and billing stalls. | Open |

The seeds replay only at their own commit, so they went with it. The cause that was traced for seed 123 is [mended](aborts-stopped-a-namespaces-transactions.md). The known issues have whatever is still open.
