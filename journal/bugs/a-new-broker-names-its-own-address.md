# A new broker sends a gateway's clients to the brokers' own addresses

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** A firewall drops what clients send to the brokers' own addresses. When all brokers were killed and started at once, Go's topics stood still for 134 s. When one restarted while the gateway's process was down for 2 s, a producer of librdkafka's stalled for 33 s. A gateway that was stopped for good did that at every later restart of a broker.

**Cause.** The kernel's rules outlive both the broker's run and the gateway's process. A new broker's `KnownGateways` is empty until the next check, so `address_for` in `control/src/gateway/known.rs` names the lane's own address. `way_to` in `kafka/src/brokers.rs` does the same.

**Proposed fix.** A broker must never take a gateway's client for a direct one. Let it read the gateways' addresses from etcd before it serves, and hold such a caller's lookups until that gateway has introduced itself. A stopped gateway's rules should expire.

**Test.** The case `gateway/new-broker-names-its-own-address`, which is expected to fail.
