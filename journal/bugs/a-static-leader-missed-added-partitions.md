# A static leader missed added partitions

**Found by** a model tester, with Java's consumer and no fault.

**How it showed.** A group's leader was a static member, and was restarted. Its topic then grew, and nobody was given the added partition.

**Cause.** To spare a rebalance, the returning leader was told that another member led. In Java only the leader watches the number of partitions.

**Fix.** A leader that returns causes a rebalance. Kafka avoids that with a flag in version 9 of JoinGroup, whose header this server cannot read yet.

**What it costs.** A rolling restart of static members has one rebalance, where it had none.

**Test.** `a_static_leader_that_returns_assigns_again`. The test of a return without a rebalance now restarts the other member.
