# Deduplication counted an aborted transaction's sequence IDs

**Found by** an independent test of the core, with Java's client and no fault.

**How it showed.** A named producer sent the IDs 2 to 4 in a transaction, which aborted. Pulsar's deduplication was then turned on, and the application sent them again as plain messages. All three got receipts, and none was stored.

**Cause.** A transaction's IDs were left out of a name's numbers only while the policy was on.

**Fix.** They never count towards the number by which Pulsar's rule judges. An attachment still notes them, to tell a copy from a new send. A chunk's ID is still kept from the next producer under the default rule, because consumers confuse two chunked messages of one number. A takeover's replay used to forget that too.

**Cost.** A name whose last message was chunked and in a transaction is kept as long as one with an unfinished message.

**Limit.** Saved numbers do not say where they came from, so those of an earlier build cannot be corrected.

**Test.** `a_transactions_numbers_stay_free_when_pulsars_deduplication_is_turned_on_later`.
