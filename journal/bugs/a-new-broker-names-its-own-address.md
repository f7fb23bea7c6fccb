# A new broker sends a gateway's clients to the brokers' own addresses

**Found by** a model tester, on real processes.

**How it showed.** A firewall drops what clients send to the brokers' own addresses. When all brokers were killed and started at once, Go's topics stood still for 134 s. When one restarted while the gateway's process was down for 2 s, a producer of librdkafka's stalled for 33 s. A gateway that was stopped for good did that at every later restart of a broker.

**Cause.** The kernel's rules outlive both the broker's run and the gateway's process. A new broker's `KnownGateways` is empty until the next check, so `address_for` in `control/src/gateway/known.rs` names the lane's own address. `way_to` in `kafka/src/brokers.rs` does the same.

**Fix.** A broker expects each gateway that is on the roster. For 15 s, or until that gateway introduces itself, callers from its address are told to try again, and Kafka's wait. By then [a stopped gateway's rules have lapsed](a-gateways-rules-passed-the-firewall.md). Kafka's clients are never told a lane's own address in place of a port that the gateway lacks.

**What is left.** The roster has a gateway's advertised address. If its packets come from another, as behind a shared address, a new broker still takes its clients for direct ones until its first check, which is about a quarter of a second while it runs.

**Cost.** A program on the machine of a gateway that is stopped, and not retired, waits for 15 s at a broker that has just started.

**Tests.** `a_gateway_that_is_expected_is_told_no_address_until_it_speaks_or_its_rules_have_lapsed` and the case `gateway/new-broker-names-its-own-address`.
