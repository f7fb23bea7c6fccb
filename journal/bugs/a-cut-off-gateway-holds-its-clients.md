# A gateway that is cut off holds its clients

**Found by** a model tester, on real processes.

**How it showed.** One rack loses its links to the other two, and clients still reach all three gateways. Some of Java's topics stood still for up to 47 s. Kafka's producers and devices waited until the cut had ended.

**Cause.** `Gateway::plan` in `control/src/gateway/mod.rs` ends nothing and offers every lane unless some broker is well. [Doors had the same bug](a-cut-off-door-held-its-clients.md).

**Fix.** A broker that has missed twelve checks loses its routes, whether or not another is well.

**Cost.** If every broker is paused for 3 s, their clients' connections end, which takes devices' wills. They used to be kept.

**Tests.** `without_a_takeover_clients_are_let_go_only_late_and_then_even_if_no_broker_is_well`, which replaces the test that demanded the opposite, and the case `gateway/cut-off-gateway-holds-its-clients`.
