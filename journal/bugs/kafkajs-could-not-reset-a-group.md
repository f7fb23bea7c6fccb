# KafkaJS could not reset a group

**Found by** a model tester, with KafkaJS 2.2.4 and no fault.

**How it showed.** `resetOffsets` succeeded, the offset stayed, and 0 of 100 records came again.

**Cause.** That client commits -2 for the earliest offset and -1 for the latest, and resolves them when it is told them again. A negative offset was refused with `INVALID_REQUEST`, which the client does not pass on.

**Fix.** A negative offset is stored and told back as it came. The group then holds all of that partition.

**What it costs.** Nothing.

**Test.** `a_negative_offset_is_told_back_and_holds_everything`.
