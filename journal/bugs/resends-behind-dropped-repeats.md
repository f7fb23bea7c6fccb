# Resends behind dropped repeats lost their IDs

**Found by** an independent test of the core, with Java's client and one broker's death.

**How it showed.** Under Pulsar's deduplication an application repeated 20 old IDs, and went on with five new ones. The broker stored those and died. Their resends got the ID -1:-1.

**Cause.** A dropped repeat does not end the search for resends, so each costs a pass over the name's history. Only 16 were allowed that.

**Fix.** The bound is now on the work: four million entries for each attachment, such as 2,000 repeats over a history of 2,000. Beyond that, a resend is still dropped, but gets no ID.

**Test.** `resends_behind_many_dropped_repeats_get_their_ids`.

## What is left

Two faults remain at the moment when the policy changes. Both store a message twice, and lose none.

- **It is turned off between a repeat and its resend.** That resend is then new, and a new send ends the search, so the resends behind it are stored again. To search on past a used number was rejected: a producer whose numbers do not rise would then have a new twin taken for a resend, which is a loss.
- **It is turned on while an owner cannot reach etcd.** That owner stores repeats until it hears, which took between 7 and 20 s in two runs. It cannot tell this from an outage in which nothing has changed, and must then go on storing. No fix was built. The request could wait until that owner has heard or lost its shards.

**Tests.** `known_issue_resends_behind_a_dropped_repeat_are_stored_once_although_the_policy_is_turned_off` and `known_issue_an_owner_without_etcd_stores_no_repeat_after_the_policy_is_turned_on`.
