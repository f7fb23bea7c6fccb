# A deletion gave a schema's number another meaning

**Found by** an independent test of feeds. A source was deleted by force under its producer, and the feed's consumer read 12 of 300 confirmed messages with their fields swapped.

**Cause.** The deletion cleared the source's own versions, so its 0 became the feed's 0. The producer made the topic anew, and resent messages that named the old one.

**Fix.** A deleted source's versions are kept, set aside: they decode and are translated, and the new topic's history begins empty. For the same reason, deleting the schemas of a feed that exists now only retires them.
An independent test of clients then followed our own advice to delete a deleted feed's schemas by force, and a source's backlog was read with its fields swapped. That is refused while the feed has a source.

**Test.** `a_number_keeps_its_meaning_when_its_source_or_its_feeds_schemas_are_deleted`, and the case `feeds/version-outlives-its-sources-deletion`.

## Plain topics

A topic outside any feed gave its numbers out again too, as Pulsar's does, and so did a forced deletion of the schemas of a topic that exists. Every deletion now sets the versions aside in the same way.
After those two, a schema that comes back gets its old number. Former versions give up their room to new ones, and set no rule for a later feed.

To keep them for ever would fill etcd where topics come and go. So those of a name that no topic has go after a day or two, or when the namespace's quota would refuse another schema (`schemas/leftovers.rs`).
At first a caller was refused if another had just made that room, as an independent test showed. It now tries again.

**Tests.** `a_number_keeps_its_meaning_when_a_plain_topic_or_its_schemas_are_deleted` and the three after it, and the case `feeds/version-outlives-a-plain-topics-deletion`.

## After a day, or at the quota

A resend carries only a number, so a name whose index had gone could still be misread. So could one whose namespace had been deleted and made anew.

**Fix.** After a day, or a deletion by force, only the schemas go. The index stays as a count of spent numbers, and takes about 150 bytes of the quota. An index goes altogether only at the quota, beyond 10,000 in a namespace, with its namespace, or with a deleted feed's schemas.
Before that, the namespace's *floor* is raised above its numbers, and every new index begins at the floor (`schemas/floor.rs`). The floor outlives the namespace. A source's index stays for as long as its feed's, even if a schema is refused for that.
A message that names a spent number finds no schema, so its consumer is told an error. Python's client then decodes it by its own schema, whatever the error.

An independent test of this fix showed that the floor doubled whenever a namespace with a feed was made anew, and that a source's translation had an entry for each spent number. Now neither counts the floor (`records/src/translation.rs`).

**Cost.** In a namespace with a floor, a new topic's first version is not 0. Namespaces share 65,536 floors by a hash, so rarely that is another's doing. The format `metadata` has a new key and a new field.

**Tests.** `no_number_is_given_out_again_however_its_schema_is_forgotten`, `a_sources_numbers_stay_spent_when_its_feeds_schemas_are_forgotten`.

## Schemas that are uploaded before their feed

An independent test found two more. A feed within a deleted wider one numbered the family's versions on from such an upload, so its consumer misread its sources. Only a source now does that (`a_feed_within_a_deleted_one_has_its_sources_numbers_whatever_was_uploaded_to_it`).

The other was [an upload that took a spent number](an-early-upload-took-a-spent-number.md).
