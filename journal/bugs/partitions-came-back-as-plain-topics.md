# A deleted topic's partitions came back as plain topics

**How it showed.** A partitioned topic was deleted by force under a running producer, and made anew with fewer partitions. Its consumer never got 10
of 20 acknowledged messages. A plain topic named `log-partition-1` also expired by the time to live of `log`.

**Cause.** An attach created any name that was missing, even a partition's. Such a topic had no parent, yet took its policies from whatever had the
parent's name.

**Fix.** A partition's name is never created by being used, as the admin API already refused. Its clients are told that the topic does not exist.
Plain topics that already have such a name go on working.

**Test.** `using_a_partitions_name_creates_nothing`.

## Those that existed still took a namesake's limits

**How it showed.** A plain topic `orders-partition-1` that an earlier version had made still lost its messages to the time to live of `orders`. And the
first fix refused names such as `log-partition-20270105`, which no partition can have.

**Fix.** A lane checks the name against the partitioned topics. One that is not among their partitions may also be a partition that a restore has
forgotten, so of its namesake's limit and its namespace's it gets whichever keeps more. A name whose number is 10,000 or more is created by being used.

**Cost.** Such a topic may keep more than its namespace asks for, and it still shares its namesake's schemas, under which its messages were written.

**Test.** `a_plain_topic_with_a_partitions_name_keeps_what_its_namesake_drops`, `what_may_not_be_a_partition_keeps_what_its_namesake_or_its_namespace_keeps`,
`a_name_that_no_partition_can_have_is_created_by_being_used`.

## Such a topic was shut out by its namesake, and lost its schemas with it

**How it showed.** By reading, and then in tests of the catalogue. Once `log` was partitioned, clients were told that the plain topic `log-partition-20270105` did not exist, although it had messages. That topic also
shared the schemas of `log`. So it refused schemas that did not fit those, and its own went when `log` was deleted.

**Fix.** A name that is not among its namesake's partitions is admitted like any other. A topic whose number no partition can have is created with an index of schemas of its own.

**Cost.** Two more reads of etcd for each request about such a topic's schemas. One that an earlier version made has no index, and still shares its namesake's schemas, since its messages name those versions.

**Test.** `a_plain_topic_with_a_partitions_name_is_admitted_although_its_namesake_is_partitioned` and `a_name_that_no_partition_can_have_keeps_its_own_schemas_unless_an_earlier_version_made_it`.

## One from an earlier version still lost its schemas

**How it showed.** In tests of the catalogue, the deletion of `log` took the schemas that such a topic's messages name, and their numbers could be given out again. And a new topic whose schemas were deleted by force took its namesake's.

**Fix.** A topic's deletion leaves its schemas while a listed plain topic shares them. A deletion of schemas by force leaves an empty index to a topic that had one of its own.

**Cost.** The deletion of a topic with schemas reads its namesakes' names and indexes. Schemas that are left stay until they, their name or their namespace is deleted again, and a topic that is made anew under that name finds them.
Such a pair from an earlier version goes on having one list of versions, as any pair of such names has in Pulsar. So a request that deletes the schemas of either deletes those of both.

**Test.** `a_topics_deletion_leaves_the_schemas_that_a_plain_topic_of_an_earlier_version_shares` and `a_topic_whose_schemas_are_deleted_by_force_does_not_take_its_namesakes`.
