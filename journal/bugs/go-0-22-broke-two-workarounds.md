# Go 0.22 broke two workarounds

**Mended.** Found by running the cases with the release that `go get` had begun to give, which nothing had done before. 20 of 110 failed.

**The common cause.** Every workaround applied to all future releases of its client. Two relied on how 0.21 reacts, and 0.22 had mended its own faults.

## Every move stalled an ordered consumer for 20 s

The broker sends a returning consumer a close just before the answer to its subscribe, which makes 0.20 and 0.21 subscribe exactly once more. It then waits for a grant of permits for each answer.
Release 0.22 abandons that subscribe, and grants nothing for an answer that is obsolete, so the broker waited its full 20 s.

**Fix.** Only 0.20 and 0.21 are sent that close. A grant for each answer is awaited only up to 0.21: the same wait would have met any second subscribe of 0.22's.

## An aborted message could never be acked

A batch has *a* and *b*. A worker aborts *a*, and commits *b*. Release 0.22 begins the redelivery's acks from its ack set, so its ack of *a* names both. The broker took that for *b*, the last one named, and refused it for ever.

**Rejected.** Leaving out the messages that are acked by now. The same worker may ack its old copy of *b* again, to learn whether a commit has happened, and that ack has the same bytes. It would commit *a* with the invoice of *b*.
Remembering what each consumer was sent does not help, since it may hold both deliveries.

**Fix,** in `topics/src/quirks/inherited_acks.rs`. Such a delivery's ack set has further words, which name the messages that were acked. The client repeats them in each ack, so the ack itself says what its delivery had. That needs no state, and holds across a takeover.
It is done only on a subscription where Go has used a transaction, and only if an acked message follows an unacked one.

## So that it does not happen again

Each workaround now names the releases in which its fault was shown, and says what a later one gets; `pulsar/src/quirks/dialect.rs` has the rule. CI runs the key cases with Go 0.22 and Java 5.0 too, and `make long` tries the newest releases that the registries have.

**Tests.** The cases `transactions/go-acks-after-an-abort@newer` and those of `topics` that `ci.txt` marks with `@newer`; `no_release_of_go_s_is_provoked_unless_its_reaction_is_known`.

## The case that did not end under Java 5

`transactions/plain-send-in-an-aborted-batch` waited in `abort`. Release 5.0.2 has mended the fault that the case is about: `hasSameTxn` now keeps plain messages out of a transaction's batch.
So the case's second message stayed in a batch of its own, which had room for two and a delay of an hour, and an abort waits for its transaction's sends. No request had reached the broker. The case now flushes.
