# A send's error followed receipts that were withheld

**How it showed.** One seed in 100,000: a producer took the refusal of a chunk for that of an earlier send, which was stored.

**Cause.** A producer that repeats sequence IDs [gets no late receipt](late-receipt-completed-another-send.md). The error of a later send went out all the same, and clients take an error to be about their oldest unanswered send.

**Fix.** That error is withheld too. The producer resends, gets its receipts, and is then refused again.

**Test.** `no_error_follows_a_receipt_that_is_withheld`.
