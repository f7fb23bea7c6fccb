# The simulator's checker believed a deletion that was never saved

**How it showed.** Seed 72914800002676 failed at `c2a6fd2`, because a last chunk was "stored without the others". The others were there, and nothing was lost.

**Cause.** A producer stalled before its last chunk. The owner gave the message up and, as the retention allowed, deleted the ledgers that held its first chunks. It does that in its memory first, and touches the ledgers only once
the state ledger says so. A reader that came in between was led past them, from which the checker concluded that they were gone for good. But the shard moved before that commit was confirmed. The next owner had the chunks and the
unfinished message, and rightly took the last chunk.

**Fix.** The brokers are unchanged. The checker notes which owner has shown a deletion, until the metadata store has it too. That owner still may not take the last chunk. If another does, the message is owed like any other: it must
be delivered whole, and its first chunks may not be deleted before it is acked or has expired.

**Cost.** None.

**Test.** `a_message_comes_whole_if_its_deletion_dies_with_the_owner` shows that the brokers do what the checker now accepts.
