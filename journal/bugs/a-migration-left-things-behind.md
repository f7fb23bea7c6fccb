# A migration succeeded although the target differed

**Found by** a model tester, in the first independent attempt on `ledgerline migrate`. The five finds have one thing in common: `finish` compared the acks, and took the rest on trust.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--leave groups` also left a topic called `groups`, in silence. | Topics and obstacles shared one space of names. | A topic is left as `topic:NAME`. | `a_topic_is_left_only_as_a_topic` |
| The target dropped 8,000 of 40,000 unacked messages just after the finish. | Stamps made a backlog at 87% of an evicting quota outgrow it. | `finish` weighs each backlog on the target before that quota comes into force, and refuses. | `migration/mistakes-between-clusters` |
| Properties that had changed since the first copy were stale, and a deleted schema stayed. | `finish` read again only topics with policies, and only added. | It reads every topic again, makes topics' and subscriptions' properties equal, and refuses a schema that only the target has. | `migration/changes-between-clusters` |
| A topic at its cap of subscriptions could not be copied. | A topic's own policies came into force before the copy, unlike the namespace's. | They are lifted while copying, and set at the finish. | `migration/mistakes-between-clusters` |
| Kafka's records got the latest time of their batch. | The field that marks such a batch also names its producer, so only a broker may write it. | A copy has a mark of its own, which names no producer. | `a_batch_of_kafkas_stays_one_through_every_copy_but_loses_its_series` |

A dead first host in a service URL also failed every step, and now each host is tried.

**A loss that the fourth fix brought.** A second tester found that `finish` then set the namespace's time to live before the topics' own longer ones, and the target dropped up to 151 of 250 unacked messages in between. The topics' now come first, and the namespace's are lifted again before any topic's are. `migration/mistakes-between-clusters` checks the lifting. The order is a race, which only the tester's script shows.

**Cost.** The pause has about six more requests for each topic, and one more under an evicting quota. That was not timed.
