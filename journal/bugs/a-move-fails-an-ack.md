# A move fails the acks that are under way

**Open.** Our own benchmark of transactions showed it, as a few aborts with no fault.

A topic that moves or is unloaded sends its consumers away. An ack that arrives after that, or whose hold is not yet saved, is refused. Clients do not repeat it, so the transaction must be aborted and tried again. Nothing is lost.

No fix has been tried. The old owner would have to pass such acks on to the new one, where their consumer is not attached yet.

**Test.** `known_issue_an_ack_in_a_transaction_outlives_its_topics_move`.
