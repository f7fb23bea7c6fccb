# A feed changed its sources' latest schemas

**Found by** an independent test of feeds. After a feed was made, a Java gateway with `AUTO_PRODUCE_BYTES` wrote under a neighbour's schema, and its consumer read weight 30 and price 7 for 7 and 30. Another consumer was locked out of its own topic, even after the feed's deletion.

**Cause.** One list did two jobs. A source's own versions followed by all of the feed's gave each number its meaning, and the end of that list was also taken for the source's latest. That was whichever neighbour had been adopted last.

**Fix.** The list only decodes. A topic's latest version and its rule go by its *history*: what it had before the feed and has used since, or else the versions that the feed shares. Adopted versions are set aside, and are in no other source's history.
A source that simply follows its feed still has no record in etcd. In a feed that an earlier build made, nothing is set aside, but older sources get their own histories back.

**Cost.** The index in etcd has two more fields. A source writes it once for each version that is not the feed's own.

**Tests.** `a_feed_changes_neither_a_sources_latest_schema_nor_its_rule`, and the cases `feeds/source-keeps-its-latest-schema` and `feeds/source-keeps-its-consumer`.
