# A gateway that is cut off holds its clients

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** One rack loses its links to the other two, and clients still reach all three gateways. Some of Java's topics stood still for up to 47 s. Kafka's producers and devices waited until the cut had ended.

**Cause.** `Gateway::plan` in `control/src/gateway/mod.rs` ends nothing and offers every lane unless some broker is well. [Doors had the same bug](a-cut-off-door-held-its-clients.md).

**Proposed fix.** End and refuse a route whose broker has missed enough checks, whether or not another broker is well.

**Test.** The case `gateway/cut-off-gateway-holds-its-clients`, which is expected to fail.
