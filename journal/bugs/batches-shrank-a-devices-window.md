# Batches shrank a device's window at QoS 1

**Symptom.** 600 orders to a device 100 ms away took 30 s in batches of two, and 0.5 s without batches.

**Cause.** A packet ID was the entry's offset plus the message's index, so neighbouring batches shared IDs, and a message waits until its ID is free.

**Fix.** Neighbouring entries' IDs are 251 apart, and all of a session's topics share the 32,767 IDs of QoS 1. An ID still follows from the message's place alone, so a resend has the same one under any broker.
A count of the messages before each entry would be exact, but no topic keeps one. Giving out any free ID would change the ID of a resend, which the standard forbids.

**Test.** `small_batches_leave_a_device_its_whole_window_at_level_1`.
