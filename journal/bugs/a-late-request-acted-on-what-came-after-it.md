# A late deletion or skip acted on what came after it

**How it showed.** A broker stood still for 4 s. Its caller timed out, repeated the request at another broker, and published anew. The first broker
woke and carried out its request: 186 of a new namespace's 200 topics lost their messages, and so did every topic of a late deletion or skip.

**Cause.** A request named its topic only by name, and nothing limited its age.

**Fix.** A change first notes what exists: a revision of the catalogue, and a *mark* from each owner. Then the broker checks that the caller can still
be waiting, which it cannot if it has hung up, or if the broker has stood still for 2 s since the request could have arrived
(`admin-api/src/caller.rs`). From then on the change touches only what it has noted. The catalogue deletes nothing of a later revision. The owner
checks in the same step as it acts that no operator has changed the subscription or topic since the mark, and skips nothing that was published after
it (`topics/src/operations/holds.rs`). So a pause after the check does no harm, however long it is.

A request that the network or a proxy holds up, and then delivers on a live connection, cannot be told from a new one: HTTP carries no time of
sending. That stays open (`known_issue_a_request_that_is_held_up_on_its_way_spares_what_came_since`). HAProxy passes on a caller's close right behind its
request, and none of 160 deletions and skips that a paused one had held did harm. For a caller that sends one request and reads one answer no fix is
possible. Libraries that follow redirects could be sent to a URL that is good for two seconds, which a caller that has given up would never ask for.
That has not been tried.

**Cost.** A change takes one more round trip to each owner. For a second after such a pause a broker answers 503 to every change. A change to a whole
namespace's subscriptions stops when its caller hangs up. The format `node-api` has new verbs and outcomes.

**Test.** `a_broker_that_wakes_does_not_carry_out_what_its_callers_have_repeated_elsewhere`,
`a_late_skip_passes_over_nothing_that_was_published_since`, `a_late_skip_does_nothing_once_it_has_been_repeated`,
`a_late_deletion_spares_the_next_topic_or_subscription_of_that_name`, `a_late_deletion_spares_the_next_namespace_of_that_name`.
