# An operator rewound a reader in vain

**Found by** an independent test. An operator reset a Java reader that had read to the end. The request succeeded, and the reader got nothing again. Java 4.2.4 repeats that against release 0.1.0: of five messages, none comes again.

**Cause.** A reader's position lives in its client. The client names its last message when it reconnects, and discards that one, or all that it has acked, when it comes again. No command tells it to forget.

**Fix.** An operator's reset is refused if it would take a subscription that is not durable back to a message that it has been sent or has acked. A move forwards is still made.
The refusal holds for every client, since we could show of none that it discards nothing.

**Test.** `an_operator_moves_a_reader_forwards_but_never_back_over_what_it_has_been_sent`.
