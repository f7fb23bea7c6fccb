# Checks that can fail

**Verdict.** Syncs are judged from the real program's system calls, and planted bugs and mutants show that the checks can fail. **This stands.**

## The problem

An independent audit planted fifteen bugs. Eight passed every test that it ran, and a ninth was caught in two runs of seven. Among the eight
were the removal of every sync, and a failed write taken for a success. Our tests were strong where the simulator reaches and blind
just below it, in the drivers. Any debug build also obeyed a variable that turned its syncs off, and the three core crates had seven assertions.

## Seeing syncs on the real program

A killed process leaves its page cache behind, so a test must look at system calls or cut real power.

| Option | Verdict |
|---|---|
| A shim under `LD_PRELOAD` | Tried beside `strace` on one run. It saw all 120 calls that go through libc, and **none of the 13** writes to generation files, which `rustix` makes directly. |
| **`strace`** | Chosen. It sees every call on every thread, in an order that respects cause and effect, and can delay or fail them. |
| Our own `ptrace` loop | Only reasoned about. It could fail a call for what it writes, where `strace` can only count. But it needs code for each processor's registers. |
| A FUSE file system, or a device that logs writes | Only reasoned about. They need more of the kernel than most containers allow. |
| Real power cuts | [Done](power-cuts.md), on twelve machines. Too large for `make test`. |

The shim was twenty lines for that one count, and was not kept.

What to demand of a trace is the harder choice. Rules such as "an `fdatasync` precedes each reuse of the journal" would have to be rewritten with
the store. So the tests replay the trace into a model of POSIX (`tests/harness/disk_history.rs`), which can say what a power cut would have
left at any moment, and ask two things of that:

1. **At every moment**, each message that a reply has vouched for is among the durable bytes of a file with a durable name. A run has about 300 syncs.
2. **At about 50 moments**, the real program is started on what is left. It must keep its disk's identity, and return every message, ack,
   subscription and topic that was vouched for. This catches bytes that are on disk but out of reach.

They assume only that a payload is written as it is. A way of writing that the model does not know, such as `io_uring`, makes them fail and not pass.
Other runs fail each kind of call that recurs, with EIO; the node must stop, and both checks must still hold. Another begins from a kill
between a write and its sync.

They run `standalone`, whose one copy leaves no other disk to cover for a mistake. The threads' order differs from run to run, and the verdicts do
not depend on it, with one exception: a reply that merely races its sync is given 200 chances to win against a sync delayed by 5 ms.

They found two bugs within minutes: [a directory's name that was never synced](bugs/directory-name-never-synced.md), and
[a sync believed after a failed one](bugs/sync-believed-after-a-failed-one.md). Only a restart showed the second. We had expected the search
for bytes to be the strong check and the restarts a formality.

**Not covered:** a power cut that keeps some unsynced writes and not others, which the simulator does. A restart without
a power cut after a failed write is [judged by its system calls](bugs/restart-trusted-the-page-cache.md), since `strace` fails a call but loses no page.

## The audit's fifteen bugs

They are planted in the shipping code, and not kept as a patch, which would have stopped applying within the hour.

| Bug | Caught before by | Now by |
|---|---|---|
| `no-name-sync`, `draft-unsynced`, `two-losses-ok`, `old-acks-count`, `copy-acked-early` | The simulator | The same, as `every_planted_bug_is_caught` now demands |
| `barrier-any-two` | The model check, in its own copy of the rule | The model check, in the shipping rule |
| `rewrite-race` | One test, in 2 runs of 7 | A script that stores entries in the middle of the rewrite's read |
| `no-dsync`, `no-fdatasync`, `no-dirsync`, `swallow-eio`, `replay-unsynced` | Nothing | The traces |
| `trim-unguarded` | Nothing | A store that lets a repair in between a trim's read and its write |
| `batch-guard-clash` | Nothing | Two transactions that exclude each other, sent together to a real etcd |
| `stale-reads` | Nothing | An etcd member that has lost its peers must answer no read |

Our first test for `stale-reads` passed with the bug too: a member that misses its leader refuses everything within a second. The test now gives
that member a long election timeout. Planting the bug is what showed this.

Planted bugs need the feature `planted-bugs`. That alone would not do, because Cargo turns a feature on for all that one command builds, and
`make test` builds `ledgerline` beside the simulator. So the code that reads `LEDGERLINE_PLANT` is in the tests' own copy of the program,
and a test searches the real one for that name.

## Invariants

Steps assert what they rely on, in release builds too, where that takes a comparison or two. `check_invariants` on the lane and on the storage node
recounts every total that is kept by hand, and the simulator calls it after each step. It takes 20% of the simulator's instructions (callgrind, twelve
seeds). It found no drift in the code as it then was.

## cargo-mutants

`make mutants` makes about 1,850 small changes, one at a time, to the whole `ledger` crate, the journal, the storage node's watermarks and
admission, and deduplication. Each change meets the quick tests of its own crate first. One that passes them, and is not listed with its reason in
`.cargo/mutants-explained.txt`, then meets the slower tests and the simulator's thousand seeds. If it passes those too, the command fails.

A change can make a loop endless, and a limit on the clock would count a busy machine as a catch. So each test program has a limit on its processor
time, and the unchanged code must first pass in a third of that.

### The runs

The code was moving meanwhile, so the figures come from several runs, and **no single run has taken all the changes through both stages**.

| Run | Code | Changes | Did not compile | Caught by the quick tests | Passed them |
|---|---|--:|--:|--:|--:|
| 1. All of `ledger` | `db2f706`, with the tests of `d61de89` | 1,251 | 194 | 1,014 | 43 |
| 2. All of the journal, watermarks and admission | The same | 266 | 22 | 235 | 9 |
| 3. All of deduplication, by hand, with a limit on the clock | `0b7e174` | 324 | 25 | 260 | 35, and 4 timed out |
| 4. The functions of those 39 | `91aa7d1`, with the tests of `8732139` | 92 | 3 | 84 | 5 |
| 5. The survivors of run 1, and their namesakes | `ec89fdb`, with the tests of `617ec67` | 61 | 0 | 39 | 22 |
| 6. Those of runs 2 and 4, and the two files of deduplication that had been rewritten | `e04861a` | 67 | 3 | 55 | 9 |

Runs 1 and 2 were one `make mutants`, which we stopped there. 24 of their catches were by the limit on processor time. Run 4 went through both
stages: the second caught one of its five, and the script failed on the other four, as it should. Runs 5 and 6 count the first stage only. One survivor
of run 5 showed that a new test was too weak, and we checked the better test by making that change by hand. The other 30 are listed below.

### What is left

| Changes | Why no test is needed |
|--:|---|
| 13 | The behaviour is the same, as when `\|` becomes `^` on bits that never overlap, or a byte is added to a disk's size. |
| 9 | Only the simulator's count of rare branches changes. |
| 5 | Only a batch's last entry or the reuse of some memory changes. |
| 3 | Only a planted bug changes. |

### What we learned

We had guessed that the simulator would catch nearly all that the scripts missed. In an earlier run, on the code as the audit saw it, 291 of 1,112 changes
passed their own crate's tests, and the simulator caught 59 of the 222 that we tried on it. It judges promises, and most of those changes broke
none: they stopped the closing of old generations, or chose worse seats, and the cluster stayed right. So the new tests are scripts.

The code that [tells histories apart](histories.md) had been left almost wholly to the simulator. Before it had scripts, 16 of the 31 changes to its rules in
`lineage.rs` passed the ledger's own tests, and no test of the storage engine asked for a watermark or turned a broker away.

These survivors could have cost data, and none of the quick tests noticed them:

- A swap took a rival's record for its own.
- A reply about an earlier generation confirmed an entry of the open one.
- A restarted node kept its seat.
- A seat that moved onto an extra holder released the copy that it left.
- A producer's pong let go of the fingerprints of another producer with the same name.
- A checkpoint saved the wrong stretch of forgotten fingerprints, so that the next owner could not have loaded it.

Each has a test now. None of the survivors showed a defect in the code as it was.
