# Go's plain messages died with an abort

**Found by** an independent test of the core, with Go's default settings and no fault.

**How it showed.** A producer sent in a transaction, and then sent three plain messages, one at a time. The transaction aborted. All three had receipts, and no consumer got any. If it committed instead, and such a message was then resent, that was stored twice.

**Cause.** A Go producer that batches leaves the last transaction's ID on all its later batches. Only a batch of several messages was refused for that. A plain batch of one is the same, byte for byte, as the transaction's next message would be. After a commit the ID is taken off, so a resend no longer matched what was stored.

**Fix.** A labelled batch is refused unless its transaction has committed, or it has one message and its producer has `unmixed-batches`. The producer fails its pending sends at once, with an error that names `DisableBatching`.

**The first fix** believed the first labelled batch that a topic got of a transaction, since that is what made the client take up the label. But the transaction's own send can time out, or fail at a backlog limit, before the present owner has seen it. The next plain batch then passed for it, and was lost with the abort.

**Cost.** A Go program that sends in transactions must set `DisableBatching`, as the manual said already. The transaction tests of Go's own suite do not, so their namespace is given `unmixed-batches`.

**Tests.** `a_batch_that_names_a_transaction_may_be_plain_and_so_is_never_lost_to_the_abort`, and the case `transactions/go-plain-behind-a-label`.
