# Go's client forgot a consumer that had subscribed again

**How it showed.** In [the promise check](../promise-check.md), as finding 13, a Go consumer subscribed again 1.6 ms after an unload had closed it. It then ignored all that it was sent, and
held those messages back from the other consumers of its Shared subscription.

**Cause.** The thread that reads a connection tells a consumer of the broker's close, and then removes it from the connection's table. The consumer had looked its topic up at another broker, and had
entered itself again before that removal. No later command reaches a consumer that is not in the table.

**Fix.** The removal is over once the client has read any later answer on that connection. Go's lookups [now end at the owner](go-subscribed-twice.md), so the consumer has usually waited for one. If no lookup
of its topic has come on that connection since the close, and no answer to its own seek has followed it, its subscribe is refused once. The client repeats it after it has read the refusal.

**Rejected.** A ping behind the close proves nothing, since the consumer enters itself before it writes its subscribe.

**What is left.** A client with several connections to a broker could look the same topic up for another consumer, on this connection, in the very moment of the race. Its answer would have to be unread still.

**Cost.** A client with several connections to a broker, or with an `http` service URL, may log a refusal and come back 100 ms later after an unload.

**Test.** `a_closed_consumer_of_gos_is_let_in_only_once_it_has_waited_for_an_answer_on_that_connection`, `only_gos_lookup_is_sent_on_to_the_owner`. The real client
has no hook at that place, so it was tried by hand, with a pause of 50 ms compiled in before the removal. Of 12 consumers, all went deaf before the fix and none after it.
