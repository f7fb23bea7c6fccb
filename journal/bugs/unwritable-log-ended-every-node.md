# A log that could not be written ended or stalled every node

**Symptom.** With their logs on a full disk, brokers and storage nodes aborted at every start. When a log collector ended, all brokers
aborted at their next line. When it only stopped reading, one storage node's restart stalled every topic, and SIGTERM was ignored.

**Cause.** Every thread wrote straight to standard error. A write that blocked held up that thread, and then all others behind the lock. A write
that failed was reported on standard error again, which panics.

**Fix.** One thread writes, and the others leave their lines in a queue of 4 MiB (`transport/src/log.rs`). A line that finds no room, or
whose write fails, is dropped. Panics and etcd's own lines take the same way. Polling the descriptor before each write would have been
shorter, but a file on a hung disk always says that it is ready.

**Cost.** Lines can be lost: while the log is stuck, and those still queued when a process is killed. A thread waits up to 2 ms for its
line, and a process that ends up to 2 s.

**Tests.** `a_log_that_nobody_reads_holds_nobody_up_and_goes_on_once_it_is_read` in `transport/src/log.rs`, and
`it_serves_although_its_log_is_on_a_full_disk` in `tests/scenarios/standalone.rs`.
