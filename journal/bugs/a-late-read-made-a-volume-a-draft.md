# A merged volume was deleted with its messages

**Found by** one seed in 30,000. It needs merges, which are off by default.

**Cause.** An owner reads its closed generations again to learn where repair has moved them. One such read ran before the swap that put a volume in force, and its answer came after that swap's. The owner took the draft's record for the volume's. The next merge then sorted it out as an abandoned draft, and it was deleted, as its sources were.

**Fix.** A read that shows a draft changes nothing in the history.

**Test.** `a_volume_stays_in_the_history_although_a_late_read_shows_its_draft`.
