# A fast clock deleted the restore points

**Symptom.** The keeper's clock was two days ahead for 20 s. Every earlier restore point was deleted, so a topic that had been deleted by mistake could not be brought back.

**Found by** an independent test of the operator's tools, at `cab204dd`.

**Cause.** The broker [knew that its clock was wrong](one-fast-clock-deleted-early.md), but only the limits asked.

**Fix.** The keeper deletes no point while its clock is not trusted. The sweep needs no such rule, since it spares all that any point needs.

**Cost.** Old points stay for as long as the keeper's clock is ahead, or it has reached too few other nodes' HTTP ports.

**Test.** The case `backup/fast-clock-deletes-no-point`.
