# Resends that had come too late looked like twins, and doubled the message behind them

**Symptom.** Seed 43432500003561 of the simulator at `3d069a9` stored a send twice, a tenth of a second after its original. Producers were remembered for one second in that run.

**Cause.** A producer resent five sends after the first one's fingerprint had expired. So all five were stored again, as the promise allows, and four of them now had their
fingerprints twice in the history, just as [twins](twins-were-taken-for-resends.md) have. A sixth, new send followed. The producer attached once more, and resent all six. Five were
recognised. The sixth was the newest entry and lay behind a twin, so it was in doubt, and was stored.

**Fix.** There is no doubt once an earlier send of the attachment has been recognised, because receipts are read in order. `630a129` had made that the rule for real twins, before
this seed was understood. Later commits draw other runs from the seed, so the test replays its steps.

If the sixth is the only one without a receipt, it is still stored twice. That takes a resend that is six hours late, after which the promise lets all of a producer's resends be stored twice.

**Why that cannot be mended without a loss.** Let the broker store W and X, and forget W. It then gets W, X and Y on a second connection, and Y on a third. In one run W and X are late resends, and so is
the last Y. In the other, the application has published W, X, W, X, Y, Y within a millisecond, and has read each receipt just before a break. The broker gets the same frames at the same times. To drop the last Y loses a message
of a producer that has just shown that it makes twins, so we store it. Only [not forgetting W](a-waiting-producer-was-forgotten.md) helps, and that needs a bound. The simulator does not excuse this double, so a rare seed may show it.

This rules out a complete fix, but not a partial one. The second run needs W and X to bear the same publish time, or the client's clock to step back. Where their times differ, as they mostly will, a broker could
conclude that the second X is a resend and no twin. Ours does not compare those times, and doubles Y then too.

**An attempt that failed.** We built that narrower rule. A name noted where its publish times had last stepped back. An entry with the fingerprint of one before that place replaced it in the history, and so was no twin.
With different times for W, X and Y, the last Y was then stored once. But a step back does not prove a resend: a clock can be set back, and threads can send in another order than they took their times.
A producer published X, W, X, Y, with W a millisecond older than X, and after a break a new twin of Y. The rule dropped that twin, which the broker stores without it. It trades a double for a loss, so we took it out.
It would also not have outlived a takeover without a new format, since the history holds no times.

**Cost.** None.

**Test.** `resends_that_were_stored_again_for_being_late_double_no_later_message`, and for what remains `the_one_message_behind_resends_that_came_too_late_may_be_stored_twice_and_is_never_lost`.
