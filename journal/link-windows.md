# A window in time on each link to storage

**Verdict.** A link may have outstanding what it has answered in the last 250 ms and three of its node's syncs, and some slack. A lane reads no publishes while a window is full.
A link is closed only after 10 s of silence, and any byte from a lane is a sign of life. **This stands.**

    cargo test --profile soak -p sim --test overload
    make drills DRILLS="half-disks slow-syncs half-link"

## The problem

A lane could have 32 MB unconfirmed, however slow its disks or its link. Fences, pings and acks waited behind that, and their timeouts caused rolls and takeovers, each of which sent the queue again.
With [half the capacity](finite-capacity.md), the simulated cluster stored 0.3 of what could be carried. The roofline is 1, and the target 0.9.

## The steps

The simulator's drill, on four seeds of each kind. A cell counts the seeds that pass. Each row adds to the one above.

| | All disks | All links | One link |
|---|--:|--:|--:|
| A window whose horizon follows the pauses between answers | 1 | 1 | 3 |
| Frames of at most a sixteenth of a window | 0 | 1 | 2 |
| The gauge and a silence of 0.7 s; the horizon follows the node's own word for its syncs | 1 | 2 | 4 |
| No node runs up a debt while the lane is held back and most are slow; part of a frame is a sign of life | 2 | 3 | 1 |
| That lasts while any queue is long; a stream without a quorum holds back for 5 s; a roll lets go of its shard only when overdue; the simulated link never idles | 4 | 4 | 4 |

Twelve seeds of each kind pass. One cause of a false takeover that was seen on the way remains: if a shard rolls over a full link, its new seats may hear of it only after 0.7 s.

## Real processes

Six brokers and six nodes at 28,800 messages a second, for two minutes. One run each, with every message verified.

| Drill | Delivered, of what can be carried | Rolls | Shards moved |
|---|--:|--:|--:|
| `half-disks` | 1.21 | 0 | 0 |
| `slow-syncs` | 1.14 | 0 | 0 |
| `half-link` | 1.08 | 0 | 149, as many as that broker had |

The capacity is reckoned from the quiet load's bytes for a message. Under a shortage the state ledger's commits merge, so the first two exceed 1.
With syncs of 1.2 s it is only a sixth of the load, because a journal writes at most 1 MiB at once. The drill caps the journal's writes, and not the second write.

## What failed, and wrong guesses

- **Measuring a sync by the pause between answers.** On a thin link that pause is one frame. A longer horizon made larger frames, and those a longer horizon.
- **Letting a stuck stream go after a second.** A node that is far behind stops reading, and looks stuck. The lane then sent it all that it had, and waits grew to 10 s.
- **Taking a node for stopped after 2 s without an answer.** Under a shortage it may not read for longer, and the lanes rolled away from it. One that still says anything now has 6 s.
- **That a loaded cluster always looks loaded.** A window holds the lane to its slowest seats, so the others drain, and the slowest then look sick.
- **That one full link passed.** It did so by false takeovers, which moved the load away. Without them it stored 0.8, because the simulated link charged a frame for flows that ended at once, and so idled for a fifth of the time.
- **A disk that is short of bandwidth cannot be told from one with slow syncs.** Its syncs grow with the queue, so the horizon does too, up to its bound of 4 s. A real journal writes at most 1 MiB at once, which ends that sooner.

A window of fixed bytes was the rival in `b622f9e`, and was not measured again.

## What it costs

A seat that lags far behind its quorum holds nobody back, and after more than a second it is left out. Entries then have two copies until it has kept up for 10 s and the shard has rolled. The broker logs a warning.

## The least slack follows the horizon

At first a late link had 64 KiB of slack, whatever its horizon. With syncs of 1.2 s and frequent rolls, the slowest publish of `storage/slow-disks-and-small-generations` then took 32 to 43 s, against 4 without windows.
With 64 KiB for each 250 ms of the horizon it took 7 s, in one run. The simulated overloads still pass; the drills were not repeated.

No test is expected to fail for the takeover during a roll, or for the slow publishes after a zone falls silent, since both are matters of speed.
