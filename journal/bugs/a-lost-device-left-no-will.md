# A lost device left no will

**Symptom.** Of 20 trucks that sent one more `CONNECT` and were gone before the answer, up to 16 were never reported lost.

**Found by** an independent test of devices.

**Cause.** The new will had replaced the old one, and was dropped because its connection had no `CONNACK`.

**Fix.** A connection that its home has taken keeps its will.

**Test.** `a_connection_that_replaces_another_and_is_never_answered_leaves_its_will`.
