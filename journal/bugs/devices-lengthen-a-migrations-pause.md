# Devices that have left lengthen a migration's pause

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** All devices have disconnected, but `finish` waits for 93 s for a producer that the operator cannot stop.

**Cause.** The broker keeps its own producer for `IDLE_MAX` (`mqtt/src/owner/publishers.rs`), and `at_rest` in `migration/src/finish.rs` counts it.

**Proposed fix.** Let the broker's own producer go with its last device, or do not count it then.

**Test.** The case `migration/devices-lengthen-the-pause`, which is expected to fail.
