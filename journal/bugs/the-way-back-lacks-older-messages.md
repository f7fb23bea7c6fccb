# A migration's way back does not copy what the old side has dropped

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** The old side's retention drops messages that the new side still has, since their age there counts from the copy. A subscription that was made on the new side is owed them. The way back refuses, and following its advice lost 5 of 10 unacked messages. Without such a subscription, the older history is left behind in silence.

**Cause.** `catch_up` in `migration/src/copy.rs` assumes that the target has a prefix of the source, and never compares the two starts.

**Proposed fix.** Compare the starts. Where the target lacks older messages, copy the topic afresh, or refuse and say so.

**So far.** The refusal now names the remedy that loses nothing, and `--keep-target-acks` says how many entries it gives up.

**Test.** The case `migration/way-back-lacks-older-messages`, which is expected to fail.
