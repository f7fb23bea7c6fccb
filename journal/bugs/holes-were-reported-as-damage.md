# Deleted messages were reported as damage after a restart

**Found by** a review of [the shared chunks](../shared-chunks.md#what-got-worse).

**How it showed.** A node had made holes in a format 2 file, or in a chunk while it had no room for an index. After a restart it logged and counted damage. Nothing was lost.

**Cause.** A restart brings deleted ledgers back until the reconciler may delete again. A scrub or a rewrite that came first read their holes.

**Fix.** Until then, a run with a block of zeros is treated as damaged, but not reported. It is reported once the reconciler says that its ledger is wanted.

**Cost.** Real zeros in a generation from before the start are reported only once it is closed and the node may delete. Repair does not wait for that.

**Test.** `after_a_restart_holes_are_reported_as_damage_only_if_their_ledger_is_wanted`.
