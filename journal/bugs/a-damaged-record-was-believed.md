# A damaged record was believed wherever no second member contradicted it

**Symptom.** With one etcd member, or in standalone, a flipped bit in a closed generation's record took a ledger out of it, and one in a shard's
record made the open generation look trimmed. Storage nodes would delete either. With three members, a broker believed a damaged one until that was
outvoted. And two members with the same damage, as when a damaged leader has sent its database to one that rejoined, replaced the sound third.

**Cause.** Only a comparison could find damage, since no record had a checksum.

**Fix.** The records of shards, closed generations and retentions have a checksum, under a key of its own that is written in the same transaction.

- A storage node's read, a broker's list of closed generations and a trim count a record that fails it as no answer. So only that shard waits.
- A swap is guarded by the checksum of the record that it replaces, because a broker has that record from its watch.
- A checksum with no record means damage if a seat key is still there. Otherwise an earlier build has trimmed the generation.
- A broker takes a damaged or missing retention for one without limits. If one of its limits is set again, the others become unconfirmed.
- A member gives way to a majority only if the majority's records pass. If they do not, it stays and logs an error.

**Rejected, by reasoning.** A checksum inside the record would stop every node of an earlier build during an upgrade, and could not show that a record is missing.

**Cost.** One more key for each shard, closed generation and retention. A retention that an earlier build deletes during an upgrade counts as missing. A takeover lists those too, and its first claim of a record from an earlier build takes two
transactions. A bit that flips in a checksum stops a shard whose record is sound. In a store of one member, such a shard waits for a backup, and
a storage node that holds its generations deletes nothing after its next start.

**Records of an earlier build** at first had no checksum until they were next written. Now each broker looks over them once after its start, and gives each a *late*
checksum, which names the record's revision. The record itself is not written again: an owner's next swap expects its revision, and a restored limit is suspended by it.
The pass reads every closed generation, and rests for eight times as long as it works. It writes once for each sixteen old records.

**Not covered.** Damage that is older than a record's first checksum cannot be found in a store of one member, since the damaged record is one that the earlier build could have
written. To compare it with the storage nodes would find some damage, but not all. A ledger whose end is one too low looks like one whose last entry was stored but not yet confirmed when its owner
rolled and died, and that entry rightly counts for nothing. Other kinds of record have no checksum.

**Since format 3** every record has a checksum inside, which covers its key too, and [the upgrade](../upgrade-to-format-3.md) has replaced the late checksums. Until then a flipped bit could change a topic's
number of partitions, a schema or a namespace's policy unnoticed.

- A client that reads a damaged record asks the next member. If all have the damage, whatever needs the record waits. A broker needs every record that it watches but a shard's or a retention.
- The second checksum stays for those three kinds, because only it shows a missing record or an uncovered earlier revision. Every such record has one now, so a checksum without its record is always damage.
  Before, a storage node took a generation whose key was damaged for trimmed, unless a second member contradicted that.
- A record of another kind whose key is damaged so that it leaves its prefix is still just absent, until the members are compared.

**Tests.** `crates/drivers/metadata/tests/etcd/checksums.rs`, `two_members_with_the_same_damage_do_not_replace_the_sound_one` in `members.rs` beside it, and `crates/drivers/upgrade/tests/records.rs`.
