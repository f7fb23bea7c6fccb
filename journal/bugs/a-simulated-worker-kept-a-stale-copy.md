# A simulated worker kept a stale copy, and never finished

**Found by** seed 97063000002311 with `--backups`, at `1ecf8a5c`. **It was the simulated worker's fault.** Nothing was lost or acked wrongly.

**How it showed.** Nine scans were delivered again and again for two minutes, and 362 acks were refused.

**Cause.** A Go worker takes eight scans in each transaction, and its cut fell inside a batch of three. It acked the first message of that delivery, and aborted. Its next transaction began with the second, whose ack names the first too, and [is rightly refused](gos-plain-ack-covers-an-aborted-one.md). That transaction ended with the first message of a later delivery, and aborted in turn.

A real worker gets out of that, since its queue keeps every copy, and its cut moves on until it falls between two batches. The simulated one kept only the stale copy of a scan and dropped the fresh one. So each new delivery had a gap, and was acked out of order.

**The control.** The stock client 0.21 ran against a real broker, with index acks, a fixed number of messages in each transaction, and one abort. It nacked each message whose ack was refused, as the manual says. Every run billed each message once, on Failover and on Shared subscriptions.

| Batches | Messages in a transaction | Aborts on Failover | Aborts on Shared |
|---|--:|--:|--:|
| Of 1, 2, 3 and 3, as in the seed | 8 | 3 | 3 |
| One of 1, and twenty of 2 | 2 | 22 | 20 |
| One of 5, and ten of 10 | 10 | 11 | 10 |
| Twenty of 3 | 8 | 3 | 8 |
| Four of 50 | 7 | 82 | 46 |

So one abort can cost many more, but the worker ends. A worker that did not nack was not sent those messages again within 40 s, and ended in only one of the ten runs. Sending the consumer away at this refusal was not tried.

**Fix.** While a run winds down, a Go worker takes the fresh copy of a batch's message in place of the stale one. While the faults go on it keeps the stale copy, as before, since that is what tries the broker's rule.

**Test.** The seed passes at `1ecf8a5c` with this change alone.
