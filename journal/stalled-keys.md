# Reading on past a Key_Shared consumer that hangs

**Verdict: forget its parked entries after a second without movement, and read them again from a second position. It stands.**

## The problem

A subscription parks at most 10,000 entries. One hung consumer of two filled that, and the other got 10,631 of its 29,520 messages until the hung one left. Pulsar stalls sooner.

## Options

| Option | Why not |
|---|---|
| Park more | It only puts the stall off, at 64 bytes an entry. |
| Forget as soon as parking is full | Every backlog has a slowest consumer. It would be read twice, and the cursor would fill with holes. |
| A read position for each consumer | Keys move between consumers, and the reads would share one budget. It is the better design if consumers often lag by hours. |
| Skip by consumer instead of by slot | A slot that is lent to the hung consumer can belong to a newcomer. Its entries would fill the parking again, and an ack could let a later one overtake. |
| One set of forgotten slots, and going back to one offset | Built, and replaced after `29021daa`. When the consumer came to life, the others waited until it had caught up: 12.8 s after a hang of 30 s, on a busy machine. |
| **An offset for each forgotten slot, and a second read position** | Chosen. A slot stays forgotten until the second position has reached the first. Several consumers have it in turns of a second. The same drill's worst stall is 1.0 s. |

## What it costs

- The others stop for a second when the first 10,000 entries have gathered, and for 50 ms whenever as many of new slots have.
- Nothing is forgotten while the subscription holds delayed entries, since a second reading could not tell which are in the index already.
- The cursor has a hole for each forgotten entry, so the namespace's budget for gaps still ends it at last.

## A wrong guess

A grant counts only after a barrier, which is asked for only while something is unsent. Forgotten entries did not count as unsent at first, so the consumer that came to life got nothing.

## Checks

`the_other_keys_go_on_while_a_consumer_hangs_and_its_own_follow_in_order` and `topics/one-key-shared-consumer-hangs`, and the drill `hung-consumer`. The simulator never fills the parking, so it was run once with room for 2 entries and a patience of 5 ms: of 5,000 fresh seeds, 498 forgot keys, 9,735 times in all, and none failed.
