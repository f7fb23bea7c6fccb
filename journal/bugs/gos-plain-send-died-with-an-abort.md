# Go's plain messages died with an abort

**Found by** an independent test of the core, with Go's default settings and no fault.

**How it showed.** A producer sent in a transaction, and then sent three plain messages, one at a time. The transaction aborted. All three had receipts, and no consumer got any. If it committed instead, and such a message was then resent, that was stored twice.

**Cause.** A Go producer that batches leaves the last transaction's ID on all its later batches. Only a batch of several messages was refused for that. A plain batch of one is the same, byte for byte, as the transaction's next message would be. After a commit the ID is taken off, so a resend no longer matched what was stored.

**Fix.** Only the first such batch that a topic gets of a transaction is surely its own. A later one is refused while the transaction is open, unless it is a resend or its producer has `unmixed-batches`. The client goes on resending it, so a plain message is stored once the commit has come.

**Cost.** A Go program that sends several messages to one topic in a transaction must set `DisableBatching`, as the manual said already. The transaction tests of Go's own suite do not, so their namespace is given `unmixed-batches`.

**What is left.** If the transaction's own send times out, or fails at a backlog limit, before the present owner has seen it, the next plain batch passes for it. Refusing first batches too would close that, and would stop every batching Go producer's transactions.

**Tests.** `a_later_batch_that_names_an_open_transaction_may_be_plain_and_waits_for_the_commit` and `a_batch_behind_a_refused_one_of_the_transaction_may_be_plain_too`.
