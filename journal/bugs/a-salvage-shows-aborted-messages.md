# After an accepted loss of a shard's state, aborted messages reappeared

**Found by** reading. It takes the loss of every copy of a part of the state ledger, and an operator's consent, which names this risk.

**The cause.** Only the state ledger says which entries were aborted, by their offsets. A salvage believed no offset, so it forgot them all, however little was lost. It showed open transactions' entries too, and its coordinators forgot commits that a participant had yet to hear of.

**Fix,** in `state/salvaged_transactions.rs`. A salvage keeps what the readable records say of all three. Offsets count if a topic's oldest and newest ledgers are as far apart as they were. An open transaction is settled by its coordinator, and is shown if that does not know it.

**What is left.** A transaction whose own records are lost is shown, so it can still reappear or be torn. Its coordinator remembers it for six hours at most, and may be in the same shard. Then nothing that is left tells an abort from a commit, and to hide it would lose committed messages.
Within those hours a salvage could read all the shard's entries and ask about each. That has not been built, and would not close it. It is a term of the promises, which `an_accepted_loss_of_an_aborts_own_records_shows_its_message` asserts.

**Tests.** `an_abort_outlives_an_accepted_loss_of_state` and those after it.
