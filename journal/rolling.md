# Rolling instead of changing ensembles

**Verdict.** An open generation's seats never change. When one fails, the owner closes the generation and opens another. **This stands.**

## The problem

When a storage node fails, BookKeeper keeps the ledger open and starts a *fragment* on other nodes. Several of its worst bugs
live there: entries acknowledged on a node that the metadata never recorded, completions that fire half-way through the change,
and a recovery that starts below the last fragment (failures 3, 4, 8 and 9 in `tests/EVIDENCE.md`).

## Options

| Option | Verdict |
|---|---|
| Fragments | Not built. Every reader, recovery and repair would have to handle a ledger whose seats change. |
| **Close the generation and open another** | Chosen. An open generation's seats never change, so those cases do not exist. |

The price is one swap in etcd, about a millisecond, during which the shard confirms nothing.

## Wrong guesses

- *A roll can be abandoned after reading the record back unchanged.* The model check showed otherwise: the swap may only be
  delayed, and when it lands it cuts off whatever was confirmed meanwhile. So the owner repeats the same swap until it has applied
  or has lost to a claim. `Bug::AbandonRoll` keeps the mistake, to show that the simulator catches it.
- *A swap that finds the record equal to what it wanted has applied.* Two attempts by one broker can want the same record and yet
  close the generation at different ends. Each swap now writes a random `SwapId`.
- *Roll when the seats' total health would rise.* With E = 5 on five nodes, two dead nodes leave a total of 6 and the best
  alternative is 6 too, although some write sets cannot confirm at all. The measure is now the *worst write set*.

## Since a roll cannot be abandoned, do not begin one blind

A shard in mid-roll is stuck for as long as etcd is. A flag for "etcd is reachable" would lag by its timeout, and every roll
begun in that window would be caught. Instead a roll first reads the shard's record, *while still confirming*, and goes on only if
that answer comes. The window shrinks to one round trip, for one more read. The read also tells a deposed owner so.

## A generation may have fewer than E seats

The first plan filled missing seats with empty ones. But in a ring of five, any two seats share a write set of three, so E = 5
with three live nodes could not write at all. A generation now has between Qw and E seats, as many as there are healthy nodes;
empty seats serve only to make up a single write set. Each generation's write sets follow from its own number of seats.
