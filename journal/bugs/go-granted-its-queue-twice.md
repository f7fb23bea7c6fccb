# Go's consumer was sent twice its queue, and lost messages

**How it showed.** In [finding 35](../promise-check.md#the-checks-at-3ebacfa), an Exclusive consumer with a backlog stalled after a planned move. Its cumulative ack then passed over 8,045 messages that it had never been given.

**Cause.** The owner [makes a returning consumer subscribe twice](go-subscribed-twice.md), and the client grants a whole queue of permits for each answer. The first grant was ignored only if it came before the second subscribe.
In about one return of a hundred it came later, and both counted. Here the owner sent 5,696 entries to a queue of 5,000. The thread that reads the connection blocked on that queue, and the application was waiting for a receipt behind it.
After two keep-alive intervals the client gave the connection up, and emptied the queue. The old thread [went on reading](go-read-a-closed-connection.md), and the application got its next entry first.

**Fix.** Only one of those grants counts. That is a part of [the rule that waits for a grant for each answer](go-acted-late-on-its-first-answer.md), where its cost and its quick tests are.

**Test.** The case `topics/go-grants-twice` holds the first grant back, and judges the stall. The loss after it is a race, which the case does not force.
