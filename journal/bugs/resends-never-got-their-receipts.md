# A producer with many resends never got their receipts

**Symptom.** In the simulator, with little memory, a producer reconnected 1,300 times after a takeover and got no receipt.

**Cause.** The receipt of a resend waits for a barrier, and is charged meanwhile. A namespace that this overdraws loses the connection, and with it the
receipts that were queued. The producer came back with the same resends.

**Fix.** The producer is evicted instead, which it hears behind those receipts. Each return therefore has fewer resends. It cannot queue more before its
attach is answered, so the queue is bounded as before.

**Cost.** None.

**Test.** `a_producer_with_more_resends_than_may_wait_still_gets_receipts_for_them_all`.
