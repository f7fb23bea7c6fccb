# A lane's last microseconds, and who else runs on its core

**Verdict.** A lane's time in the kernel equals the floor's, so only its own code and its waits were left. No change to the code gains more than a microsecond but [the profile](profile-guided-build.md).
The yardstick's rate is just met, and [its CPU is not](#the-yardstick-at-the-end). What raised the rate was keeping others off the lanes' cores, and [two stalls](warm-memory.md). The flat path's short cuts gain 0.5 µs, and stay. **This stands.**

## The roofline

One profile each at 100,000 messages a second, with data in memory, before any of this. In µs a message.

| | Sending | Receiving | `epoll` | Sleeping and waking | Own code |
|---|--:|--:|--:|--:|--:|
| A lane | 15.2 | 2.2 | 1.1 | 2.0 | 10.1 |
| The floor's, with turns of 1 ms | 17.3 | 2.1 | 1.2 | 2.5 | 2.3 |

Of the kernel's busiest symbols, none was much higher than the floor's. Two thirds of a send are the client's own TCP. The gate holds until about 85% of the 8 cores are used, so each microsecond is worth 8,000 messages a second.

## The code

Two runs of one build differ by 2 µs, which hides any one change. So a trial build (`eb8f65c1`) changed between variants every 47 ms, and counted each lane's time for each. That is good to 0.08 µs.
On an idle EPYC at 160,000 a second, where a message cost its lane 26.4:

| Variant | µs | Kept |
|---|--:|---|
| Without the flat path's short cuts | +0.53 | They stay. The machine has no counters of instructions. |
| Batches of 16, and not 32 | −0.32 | Yes |
| Sockets read and written without the C library | −0.18 | Yes |
| Receipts written in the order of their connections | −0.08 | No |
| Consumers' sockets read only every 6 ms | +0.42 | No |
| An ack's receipt waits for the ordinary commit, up to 80 ms | −0.90 | No. The gate does not see that wait, but a consumer that awaits each receipt would. |

On a busy machine, good to 0.35: no prefetching cost 3.9 µs, and other prefetch hints gained nothing.

These were judged only by profiles, or by arithmetic:

| Change | µs |
|---|--:|
| A receipt's connection and buffer are prefetched, and deliveries no longer grow the receipts' small buffers | about −1, [with the profile's table](profile-guided-build.md#what-it-gained) |
| Each thread reuses the small block that it freed last | −0.2; the allocator fell from 0.60 to 0.37 |
| The storage node that usually answers first does not wake the lane | Not measured. A wake-up in each turn is 0.6 to 1. |
| etcd's heartbeats every 100 ms, and its quorum proved every 3 s | −0.7 at 100,000 a second |

## The cores

The long turns that were left had 2 ms on the processor and 4 or 5 off it, which is a tick of the scheduler. Publish p99 in ms at 220,000 a second, for the same three sets of topics, on an idle EPYC:

| Courier from | Kept off the lanes' cores | p99 | µs a message |
|---|---|---|--:|
| 85% | As before: a storage node's background threads | 23, 19, 24 | 31.6 |
| 70% | The same | 12, 15, 19 | 31.1 |
| 70% | Also etcd and the brokers' other threads | 10.0, 13.6, 9.4 | 29.8 |
| **70%** | **Also the couriers** | **9.2, 9.4, 15.0** | 31.5 |
| 70% | The journals, and not the couriers | 18, 14, 15 | 31.5 |
| 85% | All of them | 16, 13, 15 | 29.9 |
| 70%, and a hard-pressed lane does not wait for storage | As before | 15, 28, 26 | 34.3 |

The two best differ by less than the noise; the chosen one had fewer long turns off the processor. A broker's control thread is not kept off, since its cores tell the others what they are allowed.
The last row was a poor trial, because its lanes spun.

## Wrong guesses

- **That the kernel's time hid something of ours.**
- **That a stale profile costs little.** After transactions had landed, the lanes' own code was 2 µs slower at 100,000 a second. Part of that was the next item, and the two were not told apart.
- **That probing the allocator is free.** Freeing 8 MB of probes ten times a second had them given back to the system, which split half of a broker's huge pages, and populating those cost 1 µs a message.

## What is left

A message still touches some 200 lines of memory, and acks and commits are a quarter of a lane's own time. TLS costs 4.9 µs a message, of which the cipher is under 2.

## The other rows

One run each at `41935382` on an idle EPYC, with the servers on 8 cores and a disk.

| `tools/peers/others/compare`, 5 s | Ledgerline: p50, p99 in ms; µs | Kafka 4.4 without fsync |
|---|---|---|
| 48 sockets, 200,000 a second | Lost by a filter on the output | 3.7, 9.9; 32 |
| 48 sockets, 400,000 | 3.0, 5.6; 12 | 5.1, 17.2; 14, with its generator 4.7 ms late |
| 1,500 sockets, 100,000 | 2.4, 3.8; 39 | 10.8, 34.4; 71 |
| 1,500 sockets, 200,000 | 3.3, 7.0; 29 | 20.2, 50.8; 35 |

`scripts/bench surge 40000 --duration 4` held the gate at every step: p99 was 4.1, 6.8 and 4.4 ms at two, three and four times the rate.
`scripts/bench run 100000` cost 36.6 µs a message, and 41.5 with `--tls`.

One round of the yardstick in the same hour met a host that withheld 135 s of the processors in 193 s. The floor held 206,000 a second and Ledgerline 125,000, at 31 and 46 µs.

## The yardstick at the end

`ratio --rounds 1 --seconds 6`, three times, at `ee242a8e` on an EPYC that ran nothing else. The default of 10 s did not fit the time. Its host withheld 14, 9 and 3 s of the processors, in rounds of 300 s.

| | The floor | `ee242a8e` | `dafac1f` | Medians over the floor | Goal |
|---|---|---|---|--:|---|
| Highest rate, thousands | 273; 265; 274 | 192; 136; 194 | 87; 84; 82 | 0.70 | 0.7, just met |
| µs a message at 100,000 | 32.0; 30.3; 32.3 | 39.3; 48.2; 43.2 | 54.8; 63.2; 64.2 | 1.35 | 1.25, **missed** |
| p50, ms | 1.88; 1.80; 1.90 | 2.50; 3.04; 2.62 | 4.48; 4.61; 4.86 | 1.40 | 1.5 |
| p99, ms | 3.0; 2.8; 3.3 | 4.1; 6.2; 4.4 | 12.7; 14.6; 19.1 | 1.45 | 2 |
| Bytes written for each | 4.78; 4.85; 4.79 | 9.18; 9.42; 9.18 | 8.88; 8.83; 8.81 | 1.92 | 1.9, **missed** |

The second round missed every goal, and we do not know why: from 80,000 a second on, each rung cost up to 10 µs more than in the first. On another machine the floor had held 335,000, of which 192,000 would be 0.57.
With data in memory, in one round of 4 s steps, the floor held 316,000 and Ledgerline 186,000. That is 0.59, where the goal is 0.8; the generator was late from 160,000 on.

## Behind gateways, and a stale profile

With 48 producers' sockets a lane's own code is half of its time. A profile by source line at `75643cee` had no line over 0.9%, and three that missed the cache although their batch had been prefetched:

- A request's route. A lane sees only some of a connection's ids, so they collided and went to a tree, and the slot itself was not prefetched. An id now has four adjacent slots, which are asked for as the request is read.
- A busy topic's producer names, of which only four were outside a tree. Now 256 are, and the id gives the place.
- Two fields of the topic that a send tests.

Four builds of one commit ran in random order on an idle EPYC, three times, with the yardstick's layout and 3,750 topics. The figures are the brokers' µs in user mode for each message.

| Build | 9,675 sockets, 100,000 a second | 48 sockets, 300,000 a second | All servers, 48 sockets |
|---|---|---|---|
| Before, with the profile of 0.1.0 | 11.9, 9.7, 11.4 | 8.5, 8.5, 8.3 | 19.7, 19.9, 19.7 |
| **The three changes** | 11.8, 9.3, 10.9 | 7.9, 7.9, 7.8 | 19.3, 18.8, 18.8 |
| Also the busy functions linked side by side | 11.5, 13.2, 11.8 | 7.6, 9.1, 8.8 | 19.5, 20.1, 19.9 |
| Also **a fresh profile** | 9.0, 8.2, 8.7 | 7.0, 6.7, 6.8 | 18.7, 18.1, 18.5 |

The changes gain 0.6 µs behind gateways, and nothing that these runs can show on many sockets. A fresh profile gains 1.1 and about 2. So a stale profile explains much of the rise since `41935382`, though we did not bisect it.
The busy code lay on 434 pages, at a density of 11%, which suggested the linker's `keep-text-section-prefix`. It showed no gain and was taken out; the fresh profile was timed only with it.

**Not built:** splitting a topic's 22 lines and a subscription's 15 into hot and cold parts. All prefetching together is 3.3% of a lane's time, so halving the lines could gain about 0.3 µs. What is left is spread over some eighty files, and a message visits its shard six times.
