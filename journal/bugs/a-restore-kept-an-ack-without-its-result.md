# A restore kept a worker's ack, and not what it had published first

**Found by** reading the design of the backup. With one broker 150 ms away from the keeper, 30 to 88 acked scans had no invoice.

**Cause.** Shards are cut at slightly different times, and only letters waited for that.

**Fix.** A lane that holds writes nothing to its state ledgers either. So an ack in any cut came before every cut. **Cost:** ack receipts and attaches wait for the beat, which is a round trip between brokers every 30 s, and 250 ms at most. Publishes and deliveries do not.

**Test.** The case `backup/acks-come-back-only-with-their-results`.
