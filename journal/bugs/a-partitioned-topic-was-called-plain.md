# A partitioned topic was called plain

**How it showed.** A client that connected to a broker in its first moments was told that a partitioned topic was plain, in most restarts. And a topic
that was first used while its broker had no etcd became plain for good, in a namespace that creates partitioned ones.

**Cause.** A lane that does not follow etcd answers from memory, and did so before it had any. The attach that followed such an answer created a plain
topic, whatever the namespace's rule.

**Fix.** A lane asks etcd itself until it has seen the partitioned topics once. An attach creates a topic by its namespace's rule, and is then refused
if it took the topic for plain.

**Cost.** Without etcd a broker still cannot tell a plain topic from a new one, and calls both plain so that the plain ones stay reachable. The
application must create a producer or consumer again if that guess was wrong.

**Test.** `a_lane_that_has_just_started_does_not_call_a_topic_plain`, `an_attach_makes_no_plain_topic_where_the_namespace_asks_for_partitions`.
