# A permit crossed the answer to a subscribe

**How it showed.** A Python consumer without a queue called `receive` while the answer to its subscribe was on the wire. It skipped a message, and its next cumulative ack lost it.

**Cause.** The client grants a permit for the call, and grants it again when it hears the answer. [Permits from before the answer](early-permits-brought-dropped-messages.md) were ignored already, but this one
arrives after it. So two messages came for one call, and the client discarded the second.

**Fix.** If the first grant of such a client is of one permit, the broker pings it, and sends nothing until the pong. The client has heard the answer by then, so any repeat has come. A second grant in that
time may be the repeat, or a second asynchronous call. The broker does not guess: it has the consumer attach again, which then grants all that it waits for at once.

At first this held for every release. But before 3.7.1 the client does not grant again what its asynchronous calls wait for, so two such calls just after a subscribe would have waited for ever. Only releases from 4.0.1
grant a permit before the answer, so the rule is now for those alone. Both facts are from the client's source.

**Rejected.** To count the two as one would leave an asynchronous call without its message for ever.

**Cost.** A consumer of Python or C++ with a queue of one or none gets its first message a round trip later. One without a queue that makes several asynchronous calls at once, just after it has attached, attaches a
second time, which takes 100 ms.

**Test.** `a_permit_of_pythons_that_crosses_the_answer_to_its_subscribe_does_not_count_twice`, `an_older_client_for_cpp_is_not_evicted_for_two_asynchronous_calls`, `topics/permit-crosses-answer`.
