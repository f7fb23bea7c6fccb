# A broker that has lost etcd tells an old schema as the latest

**Open.** It was known from reading, and the case below shows it. The cause comes from reading the code, and no fix has been tried.

**How it shows.** One broker is cut off from etcd, and a version is added through another. Asked for the latest version, the first broker tells the one before.

**Cause.** Without etcd, a broker answers from [its mirror of the schemas](../schemas-without-etcd.md). It asks other brokers only for a version that it is asked for by number and lacks.

**Proposed fix.** Refuse that question while in doubt, or ask a broker that has etcd.

**Test.** The case `schemas/cut-off-broker-tells-an-old-latest`, which is expected to fail.
