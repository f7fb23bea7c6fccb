# Older releases of Python's client counted again unnoticed

**How it showed.** Under Pulsar's deduplication, three producers of Python's release 3.1.0 reconnected before they had taken a receipt, and lost 59 of 300 acknowledged messages. With no fault at all, one that started
its partitions lazily lost the second message of each.

**Cause.** [The recount of the C++ client](clients-own-numbers-were-dropped.md) was spared only for a client that gives its name, and that one does so only since 3.2. And before 3.4.1, a lazy producer numbers its first
messages from zero while its attach is on its way, and then counts on from the answer, just as at a reconnection.

**Fix.** A client that announces a bare number of the form 3.x is taken to count as C++'s does, since Java's has given its name since 3.0. Where a release before 3.4.1 attaches to a partition under a name that has
no sequence ID yet, its first attach counts as a reconnection.

**Cost.** An application with such a release that repeats one of its very first IDs, before its client has answered a ping and sent again, has it stored twice.

**What is left.** If the name has published before, the lazy producer's first messages have IDs that are used, and are dropped. An application that restarts and repeats its messages sends the same frames, and that is what the
rule is for. An attach does not say that it is lazy, so to spare them would double the messages of every such application.

**Tests.** `a_release_of_python_s_that_gives_only_its_number_may_count_again_too`, `a_lazy_producer_of_an_old_python_s_loses_nothing_when_it_counts_again_at_its_first_attach`, and for what is left
`known_issue_a_lazy_producer_of_an_old_python_s_loses_nothing_under_a_name_that_has_published`.

## Releases before 3.0

**How it showed.** With Python's releases 2.5.2, 2.6.1, 2.6.3 and 2.10.2, a broker was restarted before a producer's first receipt. Each lost 100 of 300 acknowledged messages. With the fix, each lost none and doubled none.

**Cause.** They announce the same bare number as Java's client of that time, and were taken for it. And before 2.6.2 an attach does not count its reconnections.

**Fix.** From 2.6 on both clients list their features, and from 2.8 on Java's lists one that C++'s lacks. A release 2.x whose list lacks it is taken to count as C++'s does. So is any release before 2.6.2,
and each of its attaches is taken for a reconnection. That spares numbers only until the name's producer has answered a ping behind a timely receipt, and sent again.

**A bug of that fix.** It took Java's releases before 2.8 for C++'s, and every attach before 2.6.3 for a reconnection. So a program that ended before that point and was run again had its repeats stored.
The frames of stock releases from 2.4.2 to 2.7.5 show four ways to tell more. Without credentials, Java's greeting has empty ones and C++'s has none. Java's attach always says whether it encrypts, and C++'s of that time never does.
C++'s 2.6.2 counts its reconnections already. And an attach with the request ID 0 is its client's first.
C++'s source shows that it sends empty credentials too if its token is empty. Taken for Java's, it would lose messages as before, so an empty token counts as any other (`an_empty_token_does_not_make_an_early_release_java_s`).

**Cost.** Before 2.6.2, a short-lived program of C++'s or Python's still has its repeats stored, except for its first producer or partition. Its frames are those of a producer that reconnects
and counts again, so a broker must double the one or lose the other. Java's releases before 2.8 that show a token are still taken for C++'s, whose greeting is the same, and bear the cost of the first section.

**Tests.** `a_release_of_python_s_before_3_0_is_told_from_java_s_by_its_features`, `an_early_python_loses_nothing_if_it_reconnects_before_it_has_taken_a_receipt`,
`the_repeat_of_a_short_lived_program_is_dropped_if_its_attach_cannot_be_a_reconnection`, `an_early_release_of_java_s_is_known_by_its_empty_credentials`, and for the cost
`known_issue_an_early_repeat_of_an_old_java_s_that_shows_a_token_is_dropped` and
`known_issue_the_repeat_of_a_short_lived_program_of_an_early_release_is_dropped`.
