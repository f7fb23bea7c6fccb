# A feed changed its sources' latest schemas

**Found by** an independent test of feeds. After a feed was made, a Java gateway with `AUTO_PRODUCE_BYTES` wrote under a neighbour's schema, and its consumer read weight 30 and price 7 for 7 and 30. Another consumer was locked out of its own topic, even after the feed's deletion.

**Cause.** One list did two jobs. A source's own versions followed by all of the feed's gave each number its meaning, and the end of that list was also taken for the source's latest. That was whichever neighbour had been adopted last.

**Fix.** The list only decodes. A topic's latest version and its rule go by its *history*: what it had before the feed and has used since, or else the versions that the feed shares. Adopted versions are set aside, and are in no other source's history.
A source that simply follows its feed still has no record in etcd.

**Bugs of that fix**, from an independent test of it:

- The upgrade took a source's latest schema back to its own old one. An earlier build did not note what a source had used, so all of its family's versions now stay in that source's history. The last of those may be a neighbour's, so the catalogue refuses to name such a source's latest, unless that is also the last that the source had of its own. The next producer or upload settles it. The count of tracked versions marks such a feed, so nothing new is stored.
- A transitive rule skipped the adopted versions, and `schemaValidationEnforced` did not count them. Both do again. If there is only one, a new source shows it as its latest.
- A feed's reader could set a schema against what all the guests wrote. Its own is now stored only if the feed has none, or a guest writes the same.
- A test of rolling upgrades showed that earlier brokers could read no new index, since each counted its tracked versions. Now only a feed's does.

**Cost.** The index in etcd has two more fields. A source writes it once for each version that is not the feed's own.

**Tests.** `a_feed_changes_neither_a_sources_latest_schema_nor_its_rule`, and the cases `feeds/source-keeps-its-latest-schema` and `feeds/source-keeps-its-consumer`.

`a_source_of_an_earlier_builds_feed_has_no_latest_schema_until_a_producer_brings_one` tests the refusal.
