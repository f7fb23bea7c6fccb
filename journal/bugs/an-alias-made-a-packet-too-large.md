# An alias made a packet too large, and a refused message was released

**Symptom.** A message that just fitted a device's Maximum Packet Size was dropped. A `PUBREC` with an error was answered by `PUBREL`.

**Found by** reading the code, in an independent test of clients.

**Cause.** The broker's own topic alias took three bytes. A `PUBREC`'s code was not read.

**Fix.** A packet near the limit has no alias. A refused message's ID is released without a word to the device.

**Test.** `an_alias_takes_no_message_over_its_device_s_limit`, `a_message_that_its_device_has_refused_is_not_released`.
