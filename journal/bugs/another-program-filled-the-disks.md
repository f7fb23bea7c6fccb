# Reads stop while another program has filled the disks

**This is open.** It loses nothing, and ends by itself once there is room again.

**How it shows.** Another program takes all the room on every storage node's file system. A new consumer then gets none of the messages that are stored.

**Cause.** A subscription must be in the state ledger before its consumer is answered. A node keeps a reserve for such writes, but that is only free space, which anybody can take. Without it the node refuses every append.

**Tried, and taken back.** The journal has two spare segments. A full node was made to take state entries into those, short of a share for recoveries' copies, and brokers to turn producers away once nodes had no room at all.
The case below then passed, but only because its cluster is idle:

- Under 2,000 publishes a second, nothing was read. Some message is always on its way when the disks fill, and every later ack and barrier waits behind it.
- Nothing can be flushed to make more room. On the case's small disks the spare segments were spent after 2,062 commits, which took 17 s.
- After a takeover nothing was read, since no generation is opened on such nodes.

So it only put the stall off, and spent room that recoveries need.

**Rejected, by reasoning.** A reserve that is held as a real file would survive, but the other program would take whatever the node releases of it. A node would have to keep whole generations inside that file.

**Test.** `storage/filled-by-another` is expected to fail. `a_file_system_that_runs_out_serves_recovery_and_reads_and_resumes_with_no_restart` shows that one such node does no harm.
