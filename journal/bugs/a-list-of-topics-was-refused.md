# Java's subscribe to a pattern failed while its broker had no etcd

**This is open.** Nothing is lost, and the application gets an error that tells it to try again.

**How it showed.** In [finding 38](../promise-check.md#the-check-at-f18268e), Java's subscribe to a pattern raised `BrokerMetadataException`, once at a broker that had been deposed, and 21 times while etcd had no quorum.
Some calls failed within 0.2 s, long before their timeout. Other faults cost a stock client only time.

**Cause.** Only etcd can list a namespace's topics. A lane that is not following etcd refuses that question at once (`flush` in `lane/src/catalogue/mod.rs`), with `MetadataError`. That code was chosen
because others make clients close their connection. Java's client gave it to the application.

**What might mend it.** The lane could hold the question until it follows etcd again, for as long as a client waits. A broker that is cut off would then keep a client that could have asked another. That has not been tried.

**Test.** `known_issue_a_list_of_topics_outlasts_a_short_loss_of_the_store`.
