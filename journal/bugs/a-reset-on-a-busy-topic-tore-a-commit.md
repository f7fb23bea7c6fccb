# A reset to the latest tore a commit on a busy topic

**Found by** an independent test of transactions. At 200 publishes a second, ten of ten commits that followed an operator's reset came only in part.

**Cause.** A reset passes over nothing that came after [its mark](a-late-request-acted-on-what-came-after-it.md). If anything had, the cursor went to the mark as to any offset, inside the open transactions.

**Fix.** The owner remembers what was undecided at each mark (`marked_ends.rs`). The reset takes the start and the gaps of that moment, so a commit between the two is whole too.

A shard remembers 1,024 marks. A reset whose mark is forgotten does nothing, and its broker takes a new mark, as after any change. An operator's reset of a reader tore such a commit even on a quiet topic, and now follows the same rule.

An independent test of this fix found that a second such reset was refused as a rewind beyond an evicting limit, since it lay before the first one's gaps. The limits no longer check it (`no_backlog_limit_takes_a_second_reset_to_the_latest_for_a_rewind`).

**Tests.** `a_reset_to_the_latest_tears_no_commit_whatever_has_come_since_its_mark` and the two after it.
