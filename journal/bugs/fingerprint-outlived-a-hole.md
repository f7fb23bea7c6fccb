# The resend of a message that had been given up was dropped

**Symptom.** An operator gave up some entries of a closed generation. The producer of one had never had its receipt, and resent it. It was given a receipt
that named the lost entry, and the message was not stored.

**Found by** the simulator, once the receipt of a resend named its original.

**Cause.** Fingerprints were forgotten only when the state ledger was salvaged. A hole in a topic's own ledger needs no salvage.

**Fix.** A new owner forgets the fingerprints of the entries that the closed generations list as lost, and the numbers of the names that had them. A takeover
that has waited for the operator reads those generations again, since one run of `accept-loss` gives up both kinds of loss.

That left the owner that was already serving, and a takeover that had just read the records. So the transaction that gives entries up now also
changes the writer's mark in the shard's record, which is a *notice* (`seats::give_up`). Every swap is conditional on that record, so nobody can open
the shard's next generation without meeting the notice. An owner sees it on its watch, or else at its next roll. It reads the closed generations again,
forgets the fingerprints in place, and rolls. A takeover reads them again under the same claim, so that a consent stays valid. `accept-loss` returns
once each shard has opened a generation, or has stopped at another loss. After ten seconds it names the shards that have done neither.
A receipt that is sent while the command still runs counts as sent before it.

Deposing the owner would have been simpler. But if the state ledger is among what was lost, its memory is the only copy of the cursors and the names.

The same step gives up the chunked messages that were begun before a lost entry and are not complete. Their last chunk used to be acknowledged,
although nobody could ever read the message. It is now refused.

**Cost.** That producer's later resends may be stored twice. An incomplete chunked message may be refused although the lost entry was not one of its own.
Each affected shard rolls once. No format changes; a broker of an earlier build loses the shard at its next roll, and loads it again.

**Tests.** `the_resend_of_an_entry_that_was_given_up_in_a_closed_generation_is_stored`,
`an_owner_stores_the_resend_of_an_entry_that_was_given_up_while_it_served` and `a_last_chunk_is_refused_if_an_earlier_one_was_given_up` in `pulsar`, and
`a_serving_owner_hears_of_entries_that_are_given_up_and_then_rolls` with its neighbours in `ledger/tests/owner/holders.rs`.
