# A live message came marked as retained under MQTT 3.1.1

**Symptom.** `mosquitto_sub -R` passed over a message that had just been published with `RETAIN`.

**Found by** independent tests of the clients and of the operator's tools, at `c85e633d`. `451d1bec` has it too.

**Cause.** A subscribe of 3.1.1 is raised to version 5 with the codec's defaults, among which is Retain As Published.

**Fix.** That option is off. A kept session's filter has saved it, and cannot be told from one of version 5 that asked for it. It loses it at its next subscribe.

**Test.** `devices/live-message-is-not-marked-retained`.
