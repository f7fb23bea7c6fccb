# A deletion forgot Go's transactions

**How it showed.** It was found by reading. Go's client announces a topic once for each transaction. If the topic was deleted after that, and its producer made it anew, the new topic accepted a batch that could hide that transaction's message. A subscription that was made anew likewise believed a plain ack that covered aborted messages.

**Cause.** [Both refusals](go-hides-a-transaction-in-a-plain-batch.md) were state of the topic or the subscription, and an announcement of a name that nothing bore was ignored.

**Fix.** The shard keeps the hash of the name beyond the deletion, and gives the refusal to its next bearer. `topics allow-batches` lifts it. A namespace that has left over 1,024 names in one shard has them widened to all its names there. The first version refused further announcements instead, for every namespace, and did not bound what deletions added; an independent test showed both. The records are of level 2.

Refusing the deletion under an open transaction was rejected, since the client can keep its batch beyond that transaction's timeout.

**Tests.** `the_refusal_belongs_to_the_name_whether_that_is_announced_before_or_after_its_deletion`, `a_subscription_that_is_made_anew_inherits_the_refusal`.
