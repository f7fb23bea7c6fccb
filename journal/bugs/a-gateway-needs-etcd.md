# A gateway stops serving brokers that carry on without etcd

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** All brokers lose their way to etcd, and the gateway does not. After 7 to 10 s it ends every connection and takes no new one, while direct clients do not stall. A relaying gateway that restarts while etcd has no quorum serves nobody either.

**Cause.** The gateway knows brokers only from etcd's records. `Gateway::observe` forgets one whose lease has lapsed, though it answers every check. After a start, the gateway checks no broker until it has read etcd.

**Proposed fix.** Keep a broker for as long as it answers that it serves. Let a gateway that starts without etcd learn the brokers from a file of its last plan.

**Test.** The case `gateway/gateway-needs-etcd`, which is expected to fail.
