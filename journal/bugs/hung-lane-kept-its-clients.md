# A broker whose lane had hung kept its clients

**Symptom.** When one lane's thread stopped for good, its shards moved within seconds, but Python's client stalled for 78 to 89 s.

**Cause.** The broker only gave up its lease. The lane's sockets stayed open, so its clients waited for their own keep-alive.

**Fix.** The control thread ends the process once a lane has been hung for a lease, which is 13 s after its last turn. It counts its looks
and does not time them, so a pause of the whole process ends nothing.

**Cost.** The broker's other lanes fail over too, and something must start the broker again.

**Test.** `only_a_lane_that_stays_hung_while_the_process_runs_is_lost` in `broker/src/watchdog.rs`.

## Where the thread stood

On a starved machine this once ended a broker, and nothing said why. That has not been seen again, and its cause is unknown, so no test shows it. To end a broker whose thread stands still is what the watchdog is for, and costs only time. That is a term of promise 7, which `only_a_lane_that_stays_hung_while_the_process_runs_is_lost` asserts.
Before it ends, a broker now logs the thread's state in the kernel, whether it gets a processor, and its stack (`broker/src/post_mortem.rs`, `a_thread_that_spins_tells_where`). That delays the end by up to 5 s.
A stripped binary names no functions.
