# A trim whose record was lost shifted a topic's cursors

**How it showed.** In a test. An accepted loss took the last entries of a state ledger, among them the record of a trim that had been carried out. The topic
had grown enough for the older state to fit. Its subscription then skipped two messages that it had never acked, and nothing said so.

**Cause.** An offset counts entries from the topic's recorded start. With a ledger missing, every later entry gets a lower offset, and the only check was
that the cursors lay within the chain.

**Fix.** The state ledger records at which offset each topic's newest ledger begins. A chain that disagrees does not fit, so the shard stops and asks, and that
topic's subscriptions then go back to its start. This also notices a ledger that is missing from the middle.

**Cost.** A new record of about 6 bytes for each topic in a snapshot, and in each generation that it writes to. State that an earlier build wrote has none
until the topic's next commit or the next snapshot.

**Test.** `a_trim_whose_record_is_lost_shifts_no_cursor`.
