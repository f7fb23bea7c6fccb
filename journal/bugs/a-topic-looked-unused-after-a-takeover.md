# A topic looked unused just after a takeover

**How it showed.** A deletion without force was refused with 412. The owner was killed, and the same request then reached the new owner before the
clients did. The topic and its unacked messages were deleted.

**Cause.** Only clients that were attached at that moment counted.

**Fix.** The state ledger says which topics have producers or readers, and which subscriptions have consumers. A new owner awaits those for two
minutes, or until they have attached, and a deletion without force waits 10 s for them and then gets 503. After an unload or an operator's seek
they are awaited for 8 s. What had no
clients can be deleted at once.

**Cost.** The first attach to an idle topic or subscription waits for a commit to the state ledger, and no longer only for a barrier. If clients end
while their broker is down, deleting their topic needs force or two minutes. The format `state-ledger` has the new record `InUse`.

**Test.** `what_had_clients_at_a_takeover_is_in_use_until_they_are_overdue`, `a_client_that_has_left_is_not_awaited`.

## Any client ended the wait

**How it showed.** After a takeover a new client attached and left, and a deletion without force then succeeded while the old clients were still on
their way. So it did when one of two had returned and closed. And a consumer that its own seek had evicted was not awaited at all.

**Cause.** The state ledger said only that there were clients, and only two of the many reasons for an eviction began a wait.

**Fix.** `InUse` holds the sum of the hashes of the clients' names, and the wait ends early only when exactly those are attached
(`topics/src/expected_clients.rs`). Every eviction begins a wait of 8 s.

**Cost.** Each attach of a consumer waits for a commit, and not only the first. If the clients after a takeover are never the same as those before it,
a deletion needs force or the whole two minutes.

**Test.** `only_the_return_of_all_that_were_cut_off_ends_the_wait_for_them`, `a_client_that_came_between_two_takeovers_is_awaited_too`,
`a_consumer_that_its_own_seek_has_sent_away_is_awaited`.

## A client that came during the wait was not awaited

**How it showed.** After a takeover a new client attached, and an unload sent it away. The old client returned and closed, and a deletion without
force then succeeded while the new one was on its way back.

**Cause.** An eviction during a wait only prolonged that wait, and did not add to those whose return ends it.

**Fix.** If any client has attached since the last eviction, the next one adds all that are present to the awaited.

**Cost.** A sum cannot say who is in it. So a client that returns and is sent away again while others are awaited counts twice, and the wait then lasts to its end.

**Test.** `a_client_that_is_sent_away_while_others_are_awaited_is_awaited_too`.
