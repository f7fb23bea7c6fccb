# A name server that answered with an error stopped all publishing

**Symptom.** While the name server answered SERVFAIL, two storage nodes restarted at their old addresses, and every topic stalled. A silent name server did no harm.

**Cause.** A name's last addresses were used only when its lookup was slow. A prompt error was passed on.

**Fix.** They are used after any failed lookup (`transport/src/names.rs`). Each call still asks afresh.

**Open.** The script that first showed this failed once in six runs of a debug build, with five times more work than cores: all topics had stood still for 10 s, 25 s after the second restart. That run's logs were not kept, so we cannot tell a slow restart from a fault.

**Test.** `a_name_has_its_last_addresses_while_its_lookup_fails`.
