# Python's question overtook its own subscribe

**How it showed.** In [the promise check](../promise-check.md), `has_message_available` raised `ConsumerNotFound` after a planned move, although no node had failed.

**Cause.** When it reconnects, the C++ client takes up its new connection before it writes the subscribe. The application's thread can write a question for the last ID in between. The broker had not heard of that consumer, and
refused. No client repeats such a question.

**Fix.** This client's question for an unknown consumer is kept for 2 s. If the subscribe follows, it becomes [an errand](question-crosses-a-move.md), like one that comes just behind it.

**Cost.** The question of a consumer that never subscribes is refused 2 s later. A connection may have eight such questions.

**Test.** `a_question_of_python_s_that_overtakes_its_attach_is_answered`. It scripts the order that was recorded, and does not force the client's race. With a proxy that held the subscribe back until the question had passed, Python's release 3.13.0 raised
the error before this fix, and got the right answer after it.
