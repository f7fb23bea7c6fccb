# Messages with the very same bytes were taken for each other's resends

**Symptom.** An application sent twenty *twins*: messages with one sequence ID and one content, within a millisecond or two. Ten were stored and
acknowledged, and the connection broke. The other ten were then acknowledged as resends of the first, and lost.

**Cause.** A fingerprint stays until a pong shows that its receipt was read, and excuses one send with those bytes meanwhile.

**Fix.** If a name's fingerprints end in twins, a send that matches one of those is stored. So is one that matches the newest, if that follows a
twin. Twins that other messages have followed are still recognised. A first attempt stored those too, and so doubled all that followed them, and
had the last chunk of a complete message refused.

A second attempt doubted twins even after an earlier send had been recognised as a resend, and so doubled messages that used to be stored once.
Receipts are read in order, so the entries behind a resent one are resent too. The doubt now touches only an attachment's first send, or a twin that
the comparing has skipped ahead to. And the newest entry must lie right behind a twin in the topic, since old twins can stay in a history long after
what followed them has gone. The simulator's checker excuses only a send that is stored as twins already, or a run's newest that follows those directly.

**Cost.** A producer that makes twins may have the messages of its last millisecond stored twice when its connection breaks, and so may
the one message that follows them, if it is the only one without a receipt.

**What no broker can fix.** Take two runs. In the first, the application sends X; it is stored, and the connection breaks before the receipt is read.
In the second, the receipt is read, the application sends a twin, and the connection breaks before that arrives. In both, the broker gets X, loses the
connection, gets the same attach, and gets X again. A client says nothing else of its receipts: a pong that would have told is lost in the same break.
So the broker does the same in both. To store is to double every resend that is the only one in flight, and to drop is to lose a lone twin. We drop,
since the first run is every producer's at every failover, and the second needs an application that repeats an ID and its content within a millisecond.

To wait with X's receipt until its twins have arrived would end the doubt. But nothing shows that they have. A client dates a message before it queues it, on a thread that may
then stand still, and a pong can pass its queue. Nor does anything foretell a producer's first pair, so every receipt of every producer would have to wait for a ping.

**Why twins cannot be stored exactly once.** The promise once said that no resend is stored twice, and that twins may be lost. It cannot say neither. Take the same two runs behind
any stored sends at all. Whatever they were, the broker gets the same frames in both, so it loses in the one or doubles in the other:

| Stored before the break | First send after it | To drop it loses, if the application sent | To store it doubles, if it sent |
|---|---|---|---|
| X, X | X | X, X, X | X, X |
| X, X, Y | Y | X, X, Y, Y | X, X, Y |

The second row is the one message after the twins. In both rows the producer has just shown that it makes twins, so the loss is likely, and we store. A doubled message can
be found and undone, and a lost one cannot.

**Test.** `twins_that_were_lost_are_not_taken_for_the_resends_of_those_that_were_stored`,
`twins_are_not_doubled_once_an_earlier_resend_has_shown_where_their_producer_is`, and for what remains
`a_lone_twin_that_is_lost_with_its_connection_gets_the_receipt_of_the_first`. With Java's client and a clock that stands still, `producers/twins` shows the fix, and `producers/lone-twin` what remains.
