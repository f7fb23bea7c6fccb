# A live Kafka group was shown without consumers

**Found by** a model tester, in the console.

**How it showed.** Two consumers read a topic as a group. The console flagged `kafka:GROUP` with "none" for its consumers, and the manual advises deleting such a subscription, which would end the group's hold.

**Cause.** That subscription only follows the commits. The members are known to the group's home, and not to the topic's owner, whose count of zero was shown as if it were theirs.

**Fix.** The console and `subscriptions list` show "a Kafka group" in place of a count that they do not know. `subscriptions delete` refuses such a subscription without `--force`. The manual sends the operator to Kafka's tool, which has the members and their lags.

**What it costs.** The console still does not list a group's members, and shows their fetches as readers.

**Test.** `a_kafka_group_is_not_shown_as_a_subscription_without_consumers`.
