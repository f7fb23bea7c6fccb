# Reads stop while another program has filled the disks

**This is open.** It loses nothing, and ends by itself once there is room again.

**How it shows.** Another program takes all the room on every storage node's file system. A new consumer then gets none of the messages that are stored.

**Cause.** A subscription must be in the state ledger before its consumer is answered. A node keeps a reserve for such writes, but that is only free space, which anybody can take. Without it the node refuses every append.

**Rejected, by reasoning.** The journal has two spare segments, and could take state entries into those. But that room is kept for recoveries' copies, without which a takeover would stop too, and nothing can be
flushed to make more. A reserve that is held as a real file would survive, but the other program would take whatever the node releases of it.

**Test.** `storage/filled-by-another` is expected to fail. `a_file_system_that_runs_out_serves_recovery_and_reads_and_resumes_with_no_restart` shows that one such node does no harm.
