# A topic looked unused just after a takeover

**How it showed.** A deletion without force was refused with 412. The owner was killed, and the same request then reached the new owner before the
clients did. The topic and its unacked messages were deleted.

**Cause.** Only clients that were attached at that moment counted.

**Fix.** The state ledger says which topics have producers or readers, and which subscriptions have consumers. A new owner awaits those for two
minutes, or until one of them attaches, and a deletion without force waits 10 s for them and then gets 503. After an unload or an operator's seek
they are awaited for 8 s. What had no
clients can be deleted at once.

**Cost.** The first attach to an idle topic or subscription waits for a commit to the state ledger, and no longer only for a barrier. If clients end
while their broker is down, deleting their topic needs force or two minutes. The format `state-ledger` has the new record `InUse`.

**Test.** `what_had_clients_at_a_takeover_is_in_use_until_they_are_overdue`, `a_client_that_has_left_is_not_awaited`.
