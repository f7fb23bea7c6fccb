# A deletion gave a schema's number another meaning

**Found by** an independent test of feeds. A source was deleted by force under its producer, and the feed's consumer read 12 of 300 confirmed messages with their fields swapped.

**Cause.** The deletion cleared the source's own versions, so its 0 became the feed's 0. The producer made the topic anew, and resent messages that named the old one.

**Fix.** A deleted source's versions are kept, set aside: they decode and are translated, and the new topic's history begins empty. They go with their namespace. For the same reason, deleting the schemas of a feed that exists now only retires them.
An independent test of clients then followed our own advice to delete a deleted feed's schemas by force, and a source's backlog was read with its fields swapped. That is refused while the feed has a source.

**Test.** `a_number_keeps_its_meaning_when_its_source_or_its_feeds_schemas_are_deleted`, and the case `feeds/version-outlives-its-sources-deletion`.

## What is left

A topic outside any feed still gives its numbers out again after a deletion, as Pulsar's does. The case `feeds/version-outlives-a-plain-topics-deletion` shows it. Keeping every deleted topic's versions would use up the quota of a namespace whose topics come and go.
