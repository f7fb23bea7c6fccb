# Giving space back

**Verdict.** Rolls follow the retention's age, and a shared file is rewritten once a third of it is dead. An age limit also [moves a topic's start inside a ledger](#a-quiet-shard-kept-an-hour). **This stands**, but [shared chunks](shared-chunks.md) have rules of their own for rewriting.

## The problem

Space and etcd records must come back within a minute, and one stuck subscription must not pin the other topics of its shard. But
fifty topics share each generation's file, and only closed ledgers can go. Reading the code against each sentence of that showed
two gaps. Each sentence now has a test on real processes (`tests/scenarios/retention.rs`). In one run on a busy machine, space came back
10 s after the limit was set, records went 5 s after the last ack, and a busy topic's first generation went 46 s after it opened, under a limit of 10 s.

## A busy topic never expired

A ledger goes when its *newest* message has expired. Housekeeping asked for a roll when that was true of an open ledger, which never
happens while messages keep coming. So with a limit of one minute, a busy shard kept an hour or 1 GiB, and a cluster up to a terabyte.

| Option | Verdict |
|---|---|
| Tell operators to lower `roll_age_seconds` | One setting for all namespaces, and nobody would know to. |
| Trim inside a ledger | Built later, for quiet shards. Files are freed whole, so it would hide the messages and free nothing. |
| Roll when the oldest message expires | Not built. Space would come back one whole age limit late. |
| **Roll after a quarter of the age limit, but no sooner than 30 s** | Chosen. Data overstays by a quarter at most, and a shard has about five records. |

A roll is a write that every broker hears of. So it is asked for only when it would let go of 1 MiB that subscriptions have begun to
ack, and each shard counts its time a little differently, so that they do not roll in step. The floor of 30 s is 34 rolls a second with
1,024 busy shards. With 8,192 shards and 330 brokers it would be 90,000 watch events a second; such a cluster should keep ten minutes or more.

## A quiet shard kept an hour

A trickle never lets the open ledger expire whole, and never reaches the 1 MiB that pays for a roll. So a message was readable 17 times as long as a limit of 60 s.
Rolling for less would cost each of 1,024 quiet shards a record in etcd every 30 s.

A topic's *start* now moves to the offset that its timeline calls expired, as far as every subscription has acked. That is one record of a few bytes, at most once for each span of the timeline.
With a message every 5 s under that limit, none stays for over 75 s (`trims.rs` in `pulsar`'s tests). On real processes, under a limit of 10 s, the oldest message was 11 s old after 45 s; at `dafac1f` all were still there (`expiry/quiet-topic-keeps-its-retention`, one run each).
The bytes still go at the next roll, so this does not shorten their time on the disks.

- The ledger keeps its base, so IDs do not change, and a resend of a hidden entry still gets its ID.
- Only messages that cross ledgers have their beginnings recorded. So while any early chunk is left, the start moves only to the end of the last whole message.
- A size limit still takes whole ledgers. At first it could hide the part of one before an unfinished chunked message, which the simulator found (seed 54241200044640 at `5f3b7035`).
  It asks for a roll at 1 MiB, which bounds its error.

The rule for a busy topic's roll asked whether a subscription had passed the open ledger's first offset, by an ID. That lookup now stops at the start, so the roll would never have come.
We saw this while reading, and `a_busy_topic_still_rolls_to_give_back_the_space_behind_its_start` holds it.

## When to rewrite a file

| Rewrite when this much is dead | Neighbours' bytes that a stuck topic can pin | Most that is ever rewritten |
|---|---|---|
| A half, as first built | As many as its own | Once the file's size |
| **A third** | Half as many | Twice |
| An eighth | A seventh | Seven times |

These figures are arithmetic. With a half, two equal topics in a shard and one of them stuck gave nothing back, which is the plainest
case there is. Under an age limit alone a generation's ledgers expire together and nothing is rewritten; the cost falls on size limits.

Punching holes where dead runs lie (not built) would pin nothing and rewrite nothing. But a hole reads as zeros, and zeros are damage
to the scrub, to the survey and to the rebuilding of an index. We did not want a second kind of absence in the code that tells damage
from absence.

## Open generations were not verified

`cluster verify` counted only closed generations, so it said nothing of the last hour. It now takes the furthest entry that any seat has as
the open generation's end, and looks again after a second if a copy is short, since that entry may still be on its way.
