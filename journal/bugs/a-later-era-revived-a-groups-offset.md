# A later era gave a Kafka group a deleted topic's offset

**Found by** an independent test, as what was left of [an earlier fault](a-rebuild-revived-a-groups-offset.md).

**How it showed.** A group's topic was deleted and created again, and was still empty when etcd was rebuilt. The group was then told its offset in the deleted topic. It skipped no record. The same happened to any offset from before a rebuild or a restore, if its topic was deleted afterwards.

**Cause.** An offset names its topic by an ordinal, which only a salvage can lose. Nothing said whether there had been one. So the owner inferred it from a count that had begun in a later [era](../kafka-offsets.md) than the offset's, but the count of any new topic does that.

**Fix.** A salvage writes its era into the shard's state, as the record `SalvagedIn`. A mismatch is forgiven only for an offset from before that era.

**What was not chosen.** A mark on each salvaged topic would void more offsets. But a topic whose name was lost is made anew by its producers, and has no mark. Its groups would lose their offsets, and by default skip to the end. So on a shard that has lost its state, an older offset is still kept in doubt.

**Tests.** `a_deleted_topics_offset_is_void_in_every_later_era`, with the planted bug `any-era-keeps-offset`, and `only_an_offset_from_before_a_salvage_is_kept_when_its_topic_has_another_ordinal`.
