# A move fails the acks that are under way

**Open.** Our own benchmark of transactions showed it, as a few aborts with no fault.

A topic that moves or is unloaded sends its consumers away. An ack that arrives after that, or whose hold is not yet saved, is refused. Clients do not repeat it, so the transaction must be aborted and tried again. Nothing is lost.

**Why no broker can close it.** Java's client fails such an ack by itself while its consumer has no connection (`doTransactionAcknowledgeForResponse` in 4.2.4), and a topic cannot move without that.
The old owner could pass on those that do reach it, which has not been built. It would only put the abort off: the new owner sends again whatever is not held yet, so the worker gets a second copy of what it has in hand, and that copy's ack conflicts.

**Test.** `known_issue_an_ack_in_a_transaction_outlives_its_topics_move`.
