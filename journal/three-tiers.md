# Three tiers of checks, and a promise check that can pass

**Verdict: CI runs only what is deterministic, everything else runs in `make long`, and the promise check exits with 0 when every finding has a narrow excuse. This stands.**

**Problem.** At `dafac1f` CI ran 61 of 323 cases. They were the open bugs, and 41 passed whatever happened, so no mended loss was guarded from outside. The promise check had never been clean in 53 runs, since a
stated exception counted as broken, and so a new loss would not have stood out. Four tests pinned a seed to a failure, which any change of behaviour would have ended.

## What CI runs

| Option | Outcome |
|---|---|
| Every mended case | 206 of them took 7,300 s in all on a loaded machine. Many provoke a race and then count, so their passing shows little. |
| **Those that force their fault and judge no time** (`ci.txt`) | The first 40 take 47 s on 32 busy cores. |
| A release build for the cases | Dropped. Of those 206, all but one passed on the debug build at a load of up to 190, and that one ran out of time. |
| `cargo nextest` | Not tried. The scenarios build each client once for each process, so a process for each test would build it 230 times. |
| One part after another | The Rust tests alone took over 700 s on the loaded machine. The scenarios and the tests of etcd mostly wait. |
| **Three parts at once**, from 16 cores up | 184 s to build and lint, and 518 s to test, on the same machine. The peak on disk was 8 GB, and the build 2.8 GB without debug information. |

## The balancer in the scenarios

`6e67b69f` had turned it off in six files, because a move rightly delivers again what is unacked, counts redeliveries from zero, may fail a seek, and loses the raw clients.

- *To turn it on, and nothing more,* brings back failures by chance: any imbalance of 12 s moves a shard, and a broker without one gets one after 2 s.
- *To teach each assertion about moves* would weaken scores of exact ones in four languages.
- **Tests without an attached client run under the whole balancer. The others run with one shard for each broker**, which is the only even spread at any load. The balancer must reach it, at the start and after
  each restart, and then leave it alone. The price is that those tests have two shards, and meet no move in their middle. Moves under clients are judged by `placement`, the cases and the promise check.

We guessed that a lookup claims its shard. It does not, and 24 tests waited for ever until the harness used a subscription.

## Excuses

The check already put some findings down to a client, but broadly: any message that Go had been sent and dropped. That rule once excused 8,045 lost messages that were the broker's doing
([finding 35](promise-check.md#the-checks-at-3ebacfa)). It was harmless only because the exit status was never 0. So each excuse now needs its cause on the wire, names the page that lists it, and is planted by the self-test with its cause
and without. No client's fault excuses a loss, and the excuse for a fault that has been mended, Go's forgotten attach, is gone.

Under TLS the tap is blind, so a fault at that time stands in for the wire. Key logging in the broker would let it see, but should not ship. The first such rule was too wide: it excused 2,767 repeats of a reader of pulsar-rs that had begun
again from its start. It now allows one queue's worth, and the recorder notes the name that the client drew.

Three rules were wrong, and were replaced:

- `last-id` counted the receipt of an unfinished message's chunk. It now counts whole messages, and also fails if an early chunk is called last.
- `stall-any-client` blamed the cluster for producers whose sends time out, or whose topic is unloaded, in less time than one slow sync takes.
- With spaced IDs, a cumulative ack of a number between two entries acks nothing new, so its receipt needs no sync.

A second reader found the excuse for Go's closed partitions too wide: any close by the client would do. It now needs a partition that the consumer never got.

**A find.** `cluster verify` twice took over 60 s, both times under TLS, and overload had been blamed. It made a new connection, with both certificates, for each copy of each generation, and those runs had some 3,600 generations.
With connections kept (`transport::pool`), 145 generations took 2.1 s and 0.2 s of CPU, against 9.1 s and 1.5 s. Without TLS they took 1.6 s before and after. Each is two runs on a loaded machine.

**What still fails it.** While every sync takes 1.2 s, a Go producer with a short operation timeout can wait for over 30 s. That is a known issue of the server's, and has no excuse. `make long` reports it as slow.

## The loosenings between `e6206ed` and `dafac1f`

They were reviewed by somebody who made none of them.

| Loosening | Verdict |
|---|---|
| A handover may take 5.5 s in the simulator (`31c3001c`, `c8ffd3ca`) | Justified. Only a shard with an ordered Java consumer is spared, and only while its owner goes on writing a hold. |
| No balancer in six files (`6e67b69f`) | **Undone in part**, as above: tests with an attached client still meet no move. |
| The Java load repeats a lookup | Justified. It is the harness's own search for owners, and only after `ConnectException`. |
| It repeats a send (`b6197403`) | Justified. It matches one frame of the client's stack, before anything is queued, and a second copy would still fail the history. |
| Sync tests keep the disk's mark still (`5bc64bfd`) | Justified, since they count calls. But nothing then failed the mark's own write or sync. **A test does now.** |
| A resend by number behind a chunk that was stored again (`1a92aecd`) | Justified. It needs Pulsar's rule, a chunk, and a second copy that the stated exception had allowed. |
| A deletion that dies unsaved (`1129bbfe`) | Justified. The next owner then owes the message, which is stricter. |
| A trim before a seek among falling times (`dc65c99d`) | Too wide as it stood, since it counted as an ack for good. `8bc3fe1c` had narrowed it to entries before the first delivery. Justified now. |
| Four pinned seeds | **Removed.** Three were false alarms, and the fourth has a directed test. |
| The promise check takes stand-in IDs | Justified: one exact place, and three doctors. |
| It leaves out padding | Justified. Only an ID of -1:-1 with every bit acked, and `no-phantoms` fails if an application gets any. |
| It takes a negative last sequence ID | Justified. Only for a Python producer that ignores the answer, and what the application is told is judged strictly. |
| It set one topic's findings apart (not on the list) | **Tightened.** Findings of all but three checks on `same-id-and-timeouts` were dropped unseen. |
| Seven more of the clients' own tests may fail | Justified by reading, and not run again. Three forge chunks that are never delivered here, and four meet a fault that Pulsar shows too. |
| 41 expected failures may pass or fail | They guard nothing, so **CI no longer runs them**. In `make long` each may still fail only with its own message. |

## What the first runs of the tiers found

All were on a machine at a load of 100 to 400, so no tier has been timed on a quiet one.

- The audit of a damaged etcd member read 1,024 shards one by one, twice, and so overran a test's 90 s. With 32 at a time that test and seven others took 12 s.
- The planted bug `damage-is-absence` had become so rare in the usual mix that its search outlasted 200 s. With only damaged disks and killed brokers, one seed in 30 catches it.
- The checker saw only half of the operator's answers, since a lane keeps those whose ID has the top bit set. With all of them, 7,000 seeds passed.
- Five cases of `hangs` at once filled a shared disk. The largest cases now have a smaller pool of their own.
- The promise check at `1baa4ccb`, with the seed 6311 and a minute of faults each, passed ten scenarios: 142 faults and 572,365 acknowledged messages. `proxy` gave no verdict, since it still set HAProxy up for the brokers' lanes. Behind their doors it passed a run of four faults.
- Of 200 cases of five families there, two failed on etcd's new name. `topics/java-seeks-a-backlog` got one replay of 20 wrong, which has not been traced.
