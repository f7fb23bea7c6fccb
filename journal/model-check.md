# Model checking the rules that ship

**Verdict.** The model is an abstract world around the very functions that ship. **This stands.**

**Problem.** The design came with a model check (`tools/first-model`, last at `dafac1f`), but of a second implementation, in C++, that took 35 minutes and
12 GB. The code had since left the design in five ways: a generation may have fewer than E seats; one copy holds
every short entry, and any outsider may count as an extra holder; a claim of unknown outcome is dropped;
confirmation is in one order across ledgers; confirmed ends travel apart from entries.

**Options.**

- *Search the real state machines.* Rejected by reasoning: timers, random ids and queues make nearly every state
  distinct. The simulator samples that space instead.
- *Stateright.* Not tried. The search is 60 lines, and its actor model would add the explicit network that we avoid.
- *An abstract world around the real rules.* Chosen. `Testimony::new`, `outweighs`, `decide`, `needs_copies`,
  `extra_holders`, `write_set` and `passes_barrier` are called as they ship. Three of them were first pulled out
  of `Recovery` and `Writer` for this. Answers are memoised.

**What made it small.** The model covers one generation, since the next starts from nothing. A superseded
recoverer is not a second process but a source of stray copies, so the number of rivals is unlimited. Our first
guess at the size was far off: four seats and one entry took 3,676,402 states, where we expected about 100,000.
Forgetting what can no longer matter (`merge.rs`) cut that to 342,758. These reductions are argued, not proved.
The wrong protocols are searched under them too.

**Results.** All hold, with each node in turn as the bad one. The search visits 130,000 to 400,000 states a second
on one core of a busy machine.

| Shape | E/Qw/Qa | Entries | States | In |
|---|---|---|---|---|
| three-seats | 3/3/2 | 2 | 3,893,500 | `make test` |
| two-ledgers | 3/3/2 | 2 | 3,990,598 | `make test` |
| empty-seat | 3/3/2 | 3 | 6,645,486 | `make test` |
| three-of-five-seats | 5/3/2 | 2, across a stripe's edge | 3,893,500 | `make test` |
| four-seats-one-entry | 4/3/2 | 1 | 326,528 | `make test` |
| four-copies | 4/4/2 | 1 | 379,818 | `make test` |
| six-seats-no-entry | 6/3/2 | barriers only | 22,171 | `make test` |
| five-seats-one-entry | 5/3/2 | 1 | 2,245,125 | `make model` |
| five-copies | 5/5/3 | 1 | 5,241,759 | `make model` |
| four-seats | 4/3/2 | 2, across a stripe's edge | 54,214,441 | `make model`, 400 s |
| four-of-five-seats-two-ledgers | 5/3/2 | 2 | 55,751,581 | `make model`, 427 s |

The part in `make test` takes 43 s on two cores. Three entries on three full seats had not finished after
11 minutes, and was dropped.

**It can fail.** Fifteen wrong protocols are each caught, with a trace of 2 to 9 steps; `cargo test -p model --
--nocapture` prints them. Four are planted inside the shipping rules, and the model acts out the other eleven.
A sixteenth test shows the design's one wait: a silent seat, a restarted one, and no operator.

**What it found.** One real bug, on its first run: `bugs/emptied-node-counted-twice.md`. And one wrong guess of
ours: we expected a barrier on *any* two seats to be unsafe at E = 5, and it was not caught. On a ring of five, any
two seats share a write set. It is caught at E = 6.

**Not modelled.** The plumbing around the rules (timers, connections, the roll's and the takeover's phases), which
the scripts in `crates/core/ledger/tests/owner` and the simulator run for real; unsynced writes; reconciling;
retention; the state ledger's contents; failure detection; two bad disks.
