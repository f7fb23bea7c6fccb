# One pause of a broker stopped billing

**Found by** an independent test of billing. After a pause of 12 s, eight Java workers with one producer and transactions of 10 s committed nothing in 90 s.

**Cause.** Each send whose transaction had timed out was refused, and each refusal detached the producer, which backs off before it returns. That cleared five sends a second. Newer transactions' sends waited behind those, and timed out in turn.

**Fix.** Such a send is refused in its place, and its producer stays. A detach keeps a later send from being stored ahead of a resend of the refused one, and a send whose transaction has ended is never stored.
A refusal for want of memory still detaches, but cannot feed itself: whatever it makes late is then cleared at once.

**Tests.** `late_sends_are_refused_in_their_places_and_their_producer_stays`, and the case `transactions/late-sends-cost-no-reconnection`.

**Promise 6.** It once said without exception that no later send is stored after a refusal. For this one refusal those words cannot hold. A client gives up one send for each refusal and backs off before each attach, so a detach clears five sends a second
whatever the broker does, and a producer with more than that in flight never catches up with its timeouts. To give the send a receipt instead would tell a worker that a message is in a transaction that has committed without it. The promise has its old words
again for every other refusal, and names this one.
