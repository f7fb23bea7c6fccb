# Expired retained messages kept their room

**Symptom.** New retained messages were refused while a wildcard showed none.

**Found by** an independent test of devices.

**Cause.** Expiry only hid them.

**Fix.** They are removed before anything is refused.

**Test.** `expired_retained_messages_make_room`.
