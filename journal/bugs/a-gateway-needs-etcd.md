# A gateway stops serving brokers that carry on without etcd

**Found by** a model tester, on real processes. It is mended, except for a gateway that restarts.

**How it showed.** All brokers lose their way to etcd, and the gateway does not. After 7 to 10 s it ends every connection and takes no new one, while direct clients do not stall. A relaying gateway that restarts while etcd has no quorum serves nobody either.

**Cause.** The gateway knows brokers only from etcd's records. `Gateway::observe` forgets one whose lease has lapsed, though it answers every check. After a start, the gateway checks no broker until it has read etcd.

**Fix.** A broker whose lease has ended is kept for as long as it answers, unless it is leaving or another run has its address.

**What is left.** A gateway that starts while etcd has no quorum knows no broker. It would need a file of its last plan, and it keeps nothing on disk. That has not been tried.

**Cost.** A dead broker's lanes keep their ports until it has missed twelve checks.

**Tests.** `a_broker_without_a_lease_is_kept_for_as_long_as_it_answers` and the case `gateway/gateway-needs-etcd`. The case `gateway/relay-restarts-without-etcd` is expected to fail.
