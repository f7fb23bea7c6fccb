# A receipt that waited for its feed's pointer passed for sent

**Found by** reading, and then shown by a test.

**How it showed.** Go's producer on a feed's source wrote a send twice around a repeated attach, and attached again between the confirmations of the entry and of its pointer. The message was stored twice.

**Cause.** The broker cannot tell such a copy from a twin, so it sends the producer away. A producer that returns with its receipt read can only bring a twin, and so the fingerprint is dropped. The check for receipts
that had not been sent knew of those that wait for a commit, but not of the one that waits for a pointer. It was the newest of several places that held receipts back.

**Fix.** The check asks for that one too.

**Test.** `an_attach_that_comes_before_the_receipt_of_a_first_twin_doubles_and_loses_nothing`, which now runs in a feed as well.
