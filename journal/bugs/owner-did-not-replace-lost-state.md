# An owner did not replace the lost entries of its state ledger

**How it showed.** An operator gave up entries of a shard's state ledger while its owner was serving, with the whole state in memory. At the next takeover the shard
stopped and had to be salvaged: subscriptions went back to the start, and topics lost their names. It was found by reading.

**Cause.** The owner heard of the loss, but looked only at its topics' ledgers. It went on writing changes that built on the lost snapshot.

**Fix.** If a lost entry lies in the last snapshot or after it, the next commit begins at once and is a snapshot, even if nothing has changed. A snapshot that is
under way does not count, since its beginning may be among what is lost.

**Cost.** One snapshot. An owner that dies before that is confirmed still leaves a salvage, because its memory was the last copy.

**Test.** `an_owner_that_hears_of_lost_state_entries_saves_its_successor_a_salvage`.
