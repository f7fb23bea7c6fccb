# After an accepted loss of a shard's state, aborted messages reappear

**Found by** reading. **It is open**, and no fix has been built.

**The cause.** Only the state ledger says which entries were aborted, by their offsets. A salvage believes no offset, so it forgets them all. It takes the loss of every copy of a part of that ledger, and an operator's consent, which names this risk.

**Left to try.** Each entry names its transaction. A salvage could read them all, and withhold those whose outcome it cannot find. That hides committed messages instead, since coordinators forget old outcomes, so the operator would need a way to release them.

**The test** is `known_issue_an_abort_outlives_an_accepted_loss_of_state`.
