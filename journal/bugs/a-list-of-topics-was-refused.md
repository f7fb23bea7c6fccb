# Java's subscribe to a pattern failed while its broker had no etcd

**How it showed.** In [finding 38](../promise-check.md#the-check-at-f18268e), Java's subscribe to a pattern raised `BrokerMetadataException`, once at a broker that had been deposed, and 21 times while etcd had no quorum.
Some calls failed within 0.2 s, long before their timeout. Other faults cost a stock client only time.

**Cause.** Only etcd can list a namespace's topics. A lane that was not following etcd refused that question at once (`flush` in `lane/src/catalogue/mod.rs`), with `MetadataError`. That code was chosen
because others make clients close their connection. Java's client gave it to the application.

**Fix.** The lane puts such a question off, and asks again at each heartbeat at which it follows etcd. It does the same if etcd fails to answer. After 20 s, which is as long as a lookup waits
and within the clients' usual timeout, it refuses as before. Go's client is still refused at once, because it asks again by itself, and may then reach a broker that has etcd.

**A wrong guess.** The first fix also refused C++'s client at once, in the belief that it asks again. But Python's subscribe to a pattern then raised `LookupError`, so it had the bug too.

**Cost.** At a broker that stays cut off, the application has its error after 20 s and not at once. A connection that has four lists waiting also waits that long to hear of a schema.

**Tests.** `a_list_of_topics_outlasts_a_short_loss_of_the_store` and the two after it, and the cases `clients/java-pattern-through-an-outage` and `clients/python-pattern-through-an-outage`.
