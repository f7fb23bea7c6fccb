# Retained messages outgrow what 0.1.0 allows, before the upgrade is final

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** At level 1, devices retain thousands of statuses in one topic, and the brokers go back to 0.1.0. A truck that replaces its status with a longer one is disconnected with 0x97, again and again. Its next message is never stored.

**Cause.** `mqtt/src/owner/inlets.rs` applies the larger limit without asking the level.

**Proposed fix.** A limit on stored state belongs to the level. Raise it only at level 2.

**Test.** The case `upgrade/retained-outgrow-the-way-back`, which is expected to fail.
