# What half a year of history costs etcd and the brokers

**Verdict.** With a bucket, a shard merges by how many ledgers its records list, so a wide shard's archived generations lose their own records within minutes. It then has about a dozen records in the bucket at any age. A topic's timeline is packed to a third. **This stands**, but a volume's record still lists its topics, and every roll still writes those lists.

    cargo test -p ledger --lib a_wide_shard -- --nocapture
    cargo test -p topics --lib timeline -- --nocapture

## The problem

A record lists each topic that has entries in it. That takes 7 to 11 bytes in etcd and in every roll's contents, and about 70 in the owner, as a link and an extent. Merging began at 256 records, which a fleet of 2 million topics reaches in 13 hours. It then had 2.6 GB in etcd and 50 GB in its brokers, and the keeper uploaded 1.2 TB of contents a day.

While we added up the rest, we found a cost that no trial had shown, because trials roll quickly but do not age. A busy topic's [timeline](stored-time.md) has 170 spans of 40 bytes after half a year, which is 14 GB for that fleet.

## The limit

The aim was 0.5 GB in etcd and 3 GB in the brokers, which is 250 and 1,500 bytes for each topic. The eight generations on the disks need their lists for repair, and take 56 and 560 of those. So about 13 more records fit.

## The options

| Option | Records in the bucket | Why |
|---|--:|---|
| As before | 256 | |
| **The same merges, begun by the listed ledgers** | 11 on average, 15 at most | Chosen. No format changes, and it holds below level 2 too. |
| One volume for all history, with a tree of pages | 1 to 3 | Not built. Retention frees a topic's ledger in a record only as a whole, and so do the limits by size and of backlogs. All three would have to work inside a volume, through pages, and so would a salvage. It would save another 0.2 GB in etcd and 1.3 GB in the brokers. |
| Records without their lists, which a takeover reads from the bucket | 11 | Not built. No takeover could end while the bucket was down, and the brokers would need as much memory. |
| Contents that name a volume's list by its head | 11 | Not built. A roll would write 130 KB and not 350, beside 135 MB of messages. But a rebuild of etcd would need the bucket, and one damaged head would cost every topic of its shard its offsets. |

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

## What is left

- Volumes end at 16,384 generations, so beyond four months a shard gains a record every few weeks.
- A volume's objects expire together, so the bucket keeps up to a quarter more than the retention.
- The timeline is now the largest part of a topic's history in memory. Its old spans could be paged, as IDs are.
