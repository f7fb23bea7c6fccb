# What half a year of history costs etcd and the brokers

**Verdict.** With a bucket, a shard merges by how many ledgers its records list, so a wide shard's archived generations lose their own records within minutes. It then has about a dozen records in the bucket at any age. Those lists, the topics' links and their timelines are packed in memory. **This stands**, but a volume's record still lists its topics, and every roll still writes those lists.

    cargo test -p ledger --lib a_wide_shard -- --nocapture
    cargo test -p topics --lib entries:: -- --nocapture

## The problem

A record lists each topic that has entries in it. That takes 7 to 11 bytes in etcd and in every roll's contents, and about 90 in the owner, as a link and an extent. Merging began at 256 records, which a fleet of 2 million topics reaches in 13 hours. It then had 2.6 GB in etcd and 50 GB in its brokers, and the keeper uploaded 1.2 TB of contents a day.

While we added up the rest, we found a cost that no trial had shown, because trials roll quickly but do not age. A busy topic's [timeline](stored-time.md) has 170 spans of 40 bytes after half a year, which is 14 GB for that fleet.

## The limit

The aim was 0.5 GB in etcd and 3 GB in the brokers, which is 250 and 1,500 bytes for each topic. The eight generations on the disks need their lists for repair, and take 56 and 740 of those. So 17 more records fit in etcd, and 8 in the brokers.

## The options

| Option | Records in the bucket | Why |
|---|--:|---|
| As before | 256 | |
| **The same merges, begun by the listed ledgers** | 12 on average, 17 at most | Chosen. No format changes, and it holds below level 2 too. |
| One volume for all history, with a tree of pages | 1 to 3 | Not built. Retention frees a topic's ledger in a record only as a whole, and so do the limits by size and of backlogs. All three would have to work inside a volume, through pages, and so would a salvage. It would save another 0.2 GB in etcd and 2 GB in the brokers. |
| Records without their lists, which a takeover reads from the bucket | 12 | Not built. No takeover could end while the bucket was down, and the brokers would need as much memory. |
| Contents that name a volume's list by its head | 12 | Not built. A roll would write 130 KB and not 350, beside 135 MB of messages. But a rebuild of etcd would need the bucket, and one damaged head would cost every topic of its shard its offsets. |

We tried the policy's variants on a model of 183 days, with a roll every three minutes. A merge takes two rolls.

| Sources at least; the largest's share at most | Records on average; at most | A page is written so often |
|---|--:|--:|
| **3; 15/16** | 11.4; 14 | 24 |
| 2; 15/16 | 14.0; 22 | 8 |
| 3; any | 9.8; 12 | 1,198 |

The first version kept the rule that any merge will do once a shard has twice its records. That wrote each page 100 times.

## The timeline

Its older spans now lie in blocks of 16, as differences. Each block has its last span in full, so a search decodes one block. Housekeeping thins a block again when it has aged by an eighth. Our first version took each older block half as often as the one after it, and so fell ever further behind. The answers and the saved form are exactly as before.

Coarser spans would have saved more, but a time to live is promised to within an eighth, and may be set at any time.

## Figures

Eight real shards of 1,950 topics rolled by size, so that each generation stood for three minutes. At each age their one broker was started afresh, without huge pages. Each figure is from one run on a busy machine, and the new build is less optimised than the old.

| Hours | 0.2 | 2 | 6.5 | 14 |
|---|--:|--:|--:|--:|
| Before: a shard's records; their KB in etcd | 4; 30 | 43; 364 | 134; 1,164 | 268; 2,398 |
| Now | 4; 30 | 14; 117 | 23; 198 | 24; 209 |
| Before: the broker's MB | 63 | 187 | 334 | 509 |
| Now | 67 | 132 | 170 | 166 |

The broker's memory includes about 60 MB that does not follow the records, and that we did not take apart. The old build's slope is 92 bytes for each topic and record.

The real policy, run by itself through 183 days, leaves 12 records in the bucket after a day, 11 after a month and 16 at the end, and never over 17. A timeline has 87 spans after an hour, 127 after a day and 194 after half a year. In the tests' blocks of three they take 1.1, 1.7 and 2.9 KB, and blocks of 16 should take a fifth less.

By calculation, that gives for 2 million topics and 183 days:

| | Before | Now | The aim |
|---|--:|--:|--:|
| etcd | 2.6 GB | 0.4 to 0.5 GB | 0.5 GB |
| Brokers, for the records | 49 GB | 3.5 to 4.6 GB | 3 GB for both |
| Brokers, for the timelines | 14 GB | 5 GB | |
| Contents that the keeper uploads in a day | 1.2 TB | 0.2 TB | |

**So the brokers' memory misses its aim by three times**, although it is 28 MB for each of 330 brokers, and no longer grows much after the first day.

## Packing what stays in memory

The planned next step was one volume for all history, with retention and the timeline resolved through its pages. We added up where the bytes were before building it, and most were padding. A link took 40 bytes for 15 of information, and a list's entry 23 for 7. So we packed them, and did not build that volume. It would change what is stored, and so the rebuild, the restore and the upgrade. Packing changes no stored byte and no answer.

All three use one layout (`ledger/src/packed.rs`): rows of numbers, each column as its least value and a fixed number of bits, so that any row can be read alone. A chain's two newest links stay plain, since every publish touches them.

| Bytes for a topic, after 183 days at 1.5 messages a second | Before | Now |
|---|--:|--:|
| Its entries in 23 records' lists | 530 | 160 |
| Its 23 links | 920 | 416 |
| Its timeline, if it is written by a timer; at random | 2,300 | 1,195; 1,377 |
| **Two million topics, GB** | 7.5 | **3.5; 3.9** |

These are the sizes of the structures in unit tests, without the allocator's rounding. The old timeline's is calculated from blocks of three. The 9 GB above rest on a real broker's slope of 92 bytes a record, of which this table explains 63, and **we did not repeat that run**. So the aim of 3 GB is still missed, by a fifth at least.

A timeline's block now has 32 spans, and foretells a span's width from its entries. Rounding old times would save another third, but a seek goes by the exact latest publish time of each span, and that costs as many bits as the rounding saves.

## What is left

- Each roll still writes the lists of the volumes, which is 0.3% of what the fleet writes.
- Volumes end at 16,384 generations, so beyond four months a shard gains a record every few weeks.
- A volume's objects expire together, so the bucket keeps up to a quarter more than the retention.
- The timeline is now the largest part of a topic's history in memory. Its old spans could be paged, as IDs are.
