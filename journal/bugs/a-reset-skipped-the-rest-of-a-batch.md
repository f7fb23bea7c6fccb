# A reset into a batch skipped the rest of it

**Who found it.** An independent test of the operator's tools.

**How it showed.** A reset to message 3 of a batch of 10 succeeded, and messages 3 to 9 never came. The batch was behind an open transaction, or only in a compacted table.

**Cause.** The batch's size came from a peek, and an entry that the peek did not show counted as one message.

**Fix.** Where the size is unknown, the subscription starts at the entry.

**What is left.** The batch's earlier messages then come too.

**Test.** The case `compaction/reset-into-a-batch-of-the-table`.
