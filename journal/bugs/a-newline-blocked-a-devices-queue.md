# A newline in a property blocked a device's queue

**Symptom.** `mosquitto_sub` hung up at the same order at each return.

**Found by** an independent test of devices.

**Cause.** Only NUL was kept out of MQTT's strings, and a receiver may take any control character for malformed.

**Fix.** Such properties are left out, and such a key is no name. A device that publishes under one is refused.

**Test.** `a_property_that_a_device_may_take_for_malformed_is_left_out`.
