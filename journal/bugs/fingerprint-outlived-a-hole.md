# The resend of a message that had been given up was dropped

**Symptom.** An operator gave up some entries of a closed generation. The producer of one had never had its receipt, and resent it. It was given a receipt
that named the lost entry, and the message was not stored.

**Found by** the simulator, once the receipt of a resend named its original.

**Cause.** Fingerprints were forgotten only when the state ledger was salvaged. A hole in a topic's own ledger needs no salvage.

**Fix.** A new owner forgets the fingerprints of the entries that the closed generations list as lost, and the numbers of the names that had them. A takeover
that has waited for the operator reads those generations again, since one run of `accept-loss` gives up both kinds of loss.

**Cost.** That producer's later resends may be stored twice.

**What is left.** An owner that loaded the shard before the operator acted has not heard of the hole, and answers from its fingerprints until the shard
moves. The entry was stored and is among those that `accept-loss` reports as given up. To close that, the command would have to make the owner
load the shard afresh. `known_issue_an_owner_stores_the_resend_of_an_entry_that_was_given_up_while_it_served` shows it.

**Tests.** `the_resend_of_an_entry_that_was_given_up_in_a_closed_generation_is_stored` and
`a_takeover_that_waited_for_an_operator_knows_what_else_was_given_up_meanwhile`.
