# A repeated promotion hid its numbers from a successor

**Found by** an independent reading of the restore.

**Cause.** A promotion that was run again skipped further than its marker said. If that cluster died before its first point, `--instead-of` gave out its IDs again.

**Fix.** The second run writes the marker anew.

**Test.** `a_promotion_that_was_made_again_leaves_its_ids_to_no_successor`.
