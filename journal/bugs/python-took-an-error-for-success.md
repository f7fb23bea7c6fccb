# Python's seek returned although it had failed

**How it showed.** In [the promise check](../promise-check.md) a reader's `seek` returned during a move of its topic, and the reader went on from its old place.

**Cause.** A broker that lost its shard answered the seeks and unsubscribes that it had begun with `ServiceNotReady`. The C++ client turns that into its result "retryable", and repeats
neither request. Python's binding, release 3.13, raises nothing for that one result.

**Fix.** These requests now get `ConsumerNotFound`, and a seek for which there is no memory gets `ConsumerBusy`. No client repeated them after the old code either.

**When the broker closes the connection.** A broker that is cut off from the cluster does that by choice, and three seeks returned falsely at once in the promise check. Before any such close it now refuses
the seeks, unsubscribes and questions that the client still waits for (`pulsar/src/quirks/false_success.rs`). That costs a set of request IDs for each connection of this client.

**Such a broker cannot answer instead.** It cannot learn whether a successor has taken more messages, so whichever last ID it names is false in some run. No other broker hears of the question, since the client does
not repeat it. To wait helps only if the cut ends before the client's timeout, and keeps all of that connection's producers and consumers from the successor meanwhile. So for a cut that lasts, an error is the only true
answer (`a_question_gets_an_error_and_no_stale_answer_if_its_broker_is_cut_off`). A client that has no connection gives its question up without any broker's having seen it.

**No fix is possible when the connection breaks.** The client then fails its pending requests itself, with the same result. So `seek` and `unsubscribe` return, `has_message_available` answers no,
and `get_last_message_id` gives -1:-1. If the broker was killed before it read the request, no other broker ever learns of it, and the call has returned before the client reconnects.

Go's `HasNext` has no way to return an error, and says no whenever its question fails. In the promise check it did so after its operation timeout of five seconds, while every disk was slow. The true answer came 41 ms later.

**Tests.** `a_seek_or_an_unsubscribe_that_a_takeover_interrupts_gets_an_error_that_python_raises`, `what_python_waits_for_is_refused_before_its_connection_is_closed`, and the cases
`topics/seek-at-a-deposed-owner` and `topics/seek-at-a-broker-that-is-cut-off`. `topics/seek-on-a-broken-connection` and
`topics/question-on-a-broken-connection` are expected to fail.
