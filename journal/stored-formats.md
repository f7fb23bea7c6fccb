# Stored formats: positional bytes, generated samples, and no guessing

**Verdict.** Formats are positional and versioned, generated samples pin their bytes, and what cannot be read is never taken for damage. **This stands.**

**The problem.** An independent audit started `89e4350` on data from two earlier builds. Every node said that it was ready, `cluster verify`
passed, and no topic was served. The log called the state ledger malformed and advised `accept-loss`, which then
[discarded durable acks](bugs/older-format-called-a-loss.md). The encoding had changed and its version had not. The audit also swapped two
stored record types and changed the topic hash, and every test passed. Both sides of each test use the same code, so no test could notice.

There were three questions: which encoding to use, how to notice a change, and what to do with bytes that cannot be read.
[docs/formats.md](../docs/reference/formats.md) has the resulting rules.

## Positional or tagged

Tagged encoding (protobuf) is the usual answer for records that must evolve. We built it for three typical records, as types that mirror
the real ones and derive both encodings (`93da2df`, `crates/golden/examples/tagged.rs` in that commit). It was not wired into the product.
Instructions were counted with callgrind, in a release build, and include allocation.

| Record | Bytes: postcard, prost | Instructions to encode | To decode |
|---|---|---|---|
| A state commit: 50 topics, each with 3 producers and 3 subscriptions | 4,352; 5,250 (+21%) | 117,000; 219,000 | 243,000; 316,000 |
| A closed generation of 50 topics | 495; 749 (+51%) | 9,300; 20,100 | 11,700; 26,000 |
| A frame of 32 appends, each of 200 bytes | 7,467; 7,849 (+5%) | 22,900; 39,600 | 50,700; 74,500 |

Tags cost about 1,300 instructions more for each append, both ends together, and make the records that fill etcd half as large again. That
alone would not decide it. This did: we gave an older type a record with one more field, a range of acks. Prost returned success and dropped
the acks. Postcard, with a check for leftover bytes, refused. Skipping unknown fields is what tags are for, and it is what we must never do.
An older broker rewrites whole records in etcd and whole snapshots of a shard, so whatever it skipped would be erased. A tagged format would
still need a version for every change that matters, and in these records every change matters.

So the encoding stays positional, and every change gets a version. The price is that a released type is copied when it changes, and
cannot simply be extended. JSON stays where people or other programs read it.

## Noticing a change

| Option | Result |
|---|---|
| Hand-written samples with their bytes | Only reasoned about. A new variant needs someone to remember a sample, and two fields with equal values can be swapped unnoticed. |
| A hash of the schema, stored with the data | Only reasoned about. It would catch a forgotten version at run time too. But renaming a field would lock everyone out of their data, and a changed hash says nothing in a diff. |
| The `serde-reflection` crate | Only reasoned about. It knows types by their bare names, and we have several kinds of `Range`. It gives a schema and no bytes. |
| **Samples generated from each type** | Chosen. A deserializer of 300 lines answers a type with made-up values and notes what was asked for. The golden file has that description, and the bytes from the product's own encoder. |

The description catches what bytes cannot: two variants without fields that change places, or a `u64` that becomes a `u32`, leave a small
sample's bytes as they were. We made these changes to the real code, one at a time:

| Change | The test that failed |
|---|---|
| Swap `Deleted` and `Vacant`; swap `Rewound` and `Unsubscribed`; swap the header's two flags | `golden::state_ledger` |
| Swap the two fields of `Extent`; make `ReadId` a fixed width | `golden::storage_protocol` |
| Add a variant to `StorageState` | `golden_records` |
| Change the topic hash; double the length of a stripe | `golden::placement` |
| Move the tag in a message ID by one bit | `golden::message_ids_and_key_slots` |
| Change the hash that binds a chunk to its generation | `golden_chunk` |

**A wrong guess.** We thought that four topics at four shard counts pinned the topic hash. Changing a low bit of its multiplier passed, because
that moves only about one topic in a million, which is the worst kind of change. The golden file now holds the whole hash.

Golden files do not pin what a field *means*. For that, small data directories that an earlier commit wrote must open with their messages and acks.

## Bytes that cannot be read

We looked at every decoder for what it did with intact bytes that it did not understand. Most of them
[guessed](bugs/unreadable-files-taken-for-damage.md). Now there is one error for this, `formats::Unreadable`, apart from those for damage.

**A checksum has to cover the version.** Version 1 kept it in the magic number, outside the checksum. Refusing every other magic number would
have let one flipped bit stop a node, and ignoring it loses data. Now a flipped version is damage, and another build's version is not.

**A storage node stops,** where it could have fenced off one file. Its identity file covers the whole directory, so this is rare, and a silent
node is a case that recovery, repair and `accept-loss` already treat with care. A third kind of answer would have needed a rule in each.

**The journal is not read twice.** Checking all of it before the first write would add up to 256 MB of uncached reads to every start. One process
writes a whole segment, so the first batch of each is checked first, and the rest as it is replayed.

**Versions are kept outside redb and etcd,** because both write to their files as soon as they open them.

## What `/ready` says

| Option | Verdict, by reasoning |
|---|---|
| Any stuck shard makes its broker unready | A storage outage would take every healthy broker out of its load balancer. Those shards would be stuck on any broker. |
| Unready while it holds an unreadable shard | It is ready again once the shard has gone back to an old broker, so the upgrade goes on until no old broker is left. |
| A broker that meets such a shard leaves the cluster | One shard that no build can read would remove every broker in turn. |
| **Unready until it restarts, and the shard is offered only to another build** | Chosen. The upgrade stops and the shard is served again. With one build in the cluster, only that shard's owner is unready. |

A broker has no disk, so it would learn of a wrong version only after it had said that it was ready and been given a shard. That is why etcd
records the versions in force, and a broker with others does not start. The same record is what an operator will raise after an upgrade, as
Kafka's `metadata.version` is. The hand-over remains for a build that changed a layout and kept its number. Such a broker is still ready
until it gets its first shard, so the runbook waits for that.

Our first test of the hand-over passed with the hand-over removed, because the balancer happened to move the shard back 15 s later. The
tests now run without the balancer.
