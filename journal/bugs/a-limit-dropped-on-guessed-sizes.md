# A backlog limit dropped messages on guessed sizes

**Found** by an independent test of the upgrade.

**How it showed.** 11 KB of reminders were unacked among large messages of format 2. A limit of 2 MB dropped 150 of the 200, or refused producers.

**Cause.** Format 2 saved no sizes, nor does a salvage keep them. Each entry was given its ledger's mean, and limits believed that.

**Fix.** For a limit, such a ledger counts only while none of it is acked, or as far as it has been read. A guess is no longer summed with its neighbours, so it stays recognisable.

**Cost.** A limit overlooks what is left of a partly acked ledger of that kind until a consumer reads it. `backlogSize` still shows the estimate.

**Test.** `a_limit_drops_nothing_on_guessed_sizes`, and `what_acks_leave_of_an_unread_ledger_is_a_guess_even_after_tidying`.
