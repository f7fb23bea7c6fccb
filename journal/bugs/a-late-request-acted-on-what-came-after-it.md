# A late deletion or skip acted on what came after it

**How it showed.** A broker stood still for 4 s. Its caller timed out, repeated the request at another broker, and published anew. The first broker
woke and carried out its request: 186 of a new namespace's 200 topics lost their messages, and so did every topic of a late deletion or skip.

**Cause.** A request named its topic only by name, and nothing limited its age.

**Fix.** A change first notes what exists: a revision of the catalogue, and a *mark* from each owner. Then the broker checks that the caller can still
be waiting, which it cannot if it has hung up, or if the broker has stood still for 2 s since the request could have arrived
(`admin-api/src/caller.rs`). From then on the change touches only what it has noted. The catalogue deletes nothing of a later revision. The owner
checks in the same step as it acts that no operator has changed the subscription or topic since the mark, and skips nothing that was published after
it (`topics/src/operations/conditions.rs`). So a pause after the check does no harm, however long it is.

A request that the network or a proxy holds up, and then delivers on a live connection, cannot be told from a new one: HTTP carries no time of
sending. So Java's and Go's admin libraries, and our own commands, are first redirected to the same URL with the time in it (`admin-api/src/handshake.rs`).
A caller that has given up never asks for that. If the second request is held up for two seconds, it is only redirected again. So this rests on a caller's waiting
that long before it gives up. Clocks that differ between brokers behind one address lengthen that time by their difference.

At first every such URL was good for two seconds, which failed ordinary callers. Java's library puts each redirect at the back of its own queue, and follows only five. So of 3,000
deletions that were asked for at once, 2,038 failed. A caller that is late now gets a URL that is good for four times as long as it took, which also gets it past two clocks that differ.
Only a call that is held up a second time, after its caller has outwaited the first, gains that much time in which to act late.

For a caller that sends one request and reads one answer, as `curl` does by default, no fix is possible: the server sees the same bytes whether or not it is still waiting, and
to redirect it would leave its request undone. That is a term of promise 5 (`a_plain_request_that_is_held_up_acts_on_what_is_there_when_it_arrives`). HAProxy passes on a
caller's close right behind its request, and none of 160 deletions and skips that a paused one had held did harm.

Two ways to close it were weighed again, and not built. To redirect every caller would make `curl` without `-L` end well with nothing done, so a limit that its caller believes to be lifted would go on dropping messages.
To refuse only a request that equals a recent one would stop every script that deletes and makes a topic twice, and miss a held-up request that was never repeated.

**Cost.** A change takes one more round trip to each owner, and a library's deletion or skip one more to its broker.
For a second after such a pause a broker answers 503 to every change. A change to a whole
namespace's subscriptions stops when its caller hangs up. The format `node-api` has new verbs and outcomes.

**Test.** `a_stock_librarys_request_that_is_held_up_on_its_way_does_nothing`, `a_caller_that_is_always_late_or_meets_two_clocks_gets_through`, the cases `admin/held-up-deletion` and `admin/many-deletions`,
`a_broker_that_wakes_does_not_carry_out_what_its_callers_have_repeated_elsewhere`,
`a_late_skip_passes_over_nothing_that_was_published_since`, `a_late_skip_does_nothing_once_it_has_been_repeated`,
`a_late_deletion_spares_the_next_topic_or_subscription_of_that_name`, `a_late_deletion_spares_the_next_namespace_of_that_name`.
