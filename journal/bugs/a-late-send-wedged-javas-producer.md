# A late send wedged Java's producer for good

**Found by** stock Java clients under kills, within an hour of transactions being added.

**Cause.** An outage outlasted a transaction's timeout, so its resent batch was refused. The refusal named the batch's first sequence ID, and Java looks for the highest: it resent for ever.
When a chunk is refused, Java frees the buffer that the other chunks share, and then closes its connection at each resend.

**Fix.** A refusal names the highest sequence ID. An aborted transaction's late batch or chunk is stored as aborted, and gets a receipt.
