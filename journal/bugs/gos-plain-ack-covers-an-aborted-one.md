# Go's plain ack covers a message whose transaction was aborted

**Not mended, and no test holds it.** Found with a stock client and no fault.

**Conditions.** A batch has messages *a* and *b*. A Go consumer acks *a* in a transaction, aborts that, and acks *b* outside any. Then *a* never comes again.

**Cause.** The client's ack names every message of the delivery that it has ever acked. The broker allows for that only in a transaction's ack.

**A way to mend it.** Remember which messages each consumer has named in transactions, and take them out of its plain acks, unless one is the last that the ack names.
A redelivery must not clear that memory, since the abort causes one at once. It needs a budget, and a branch in the flat path.
