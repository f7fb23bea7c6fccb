# The entry that a returning consumer had discarded held its key for ever

**How it showed.** Java consumers shared a Key_Shared subscription that was not durable. After an unload another consumer joined, and the messages of one key stopped for good.

**Cause.** Such a consumer names its last message when it returns, is sent that entry, and discards it without an ack. A key passes to another consumer only when its former one has acked all that it holds of it.

**Fix.** That entry is lent without its key. It is not acked for the consumer, since it may have been in another's queue. If it is a batch, the consumer has had the messages up to the index that it names, so those are acked.

**Cost.** None.

**Tests.** `the_entry_that_a_sharer_discards_keeps_its_key_from_no_other`, and the cases `topics/java-shares-keys-without-durability` and `topics/java-shares-batches-without-durability`.
