# A second attack on the budgets

**Verdict.** A second, independent attack broke the budgets in eighteen ways, so steps are now counted as well as bytes. **The fixes stand**, under [one rule](one-rule.md).

[The budgets](budgets.md) ended every attack of the first audit. An independent reviewer then read that code and wrote 34 new attacks.
Fourteen of them killed a broker or held up another tenant for over 3 s, and four more did harm that the pass mark did not measure.

## The method

Each attack ran on a fresh, secured cluster of three brokers with one lane each, on loopback. The attacker had a token for one namespace.
A second tenant published and attached with the stock Python client on every broker, and on a topic in the attacker's own shard. A server
was killed if it passed 768 MiB. After the attack the owner of the attacker's topics was killed, and then all brokers were restarted.

The machine was shared, so the figure for a stall is the CPU time that a lane used while one ping of the other tenant waited. Where the
run was ended during the stall, it is a lower bound. Each figure is from one run. The attacks by snapshots and by rolls were written
after the first fixes, and their "before" is with those.

## What broke

| The attacker | Before | After |
|---|---|---|
| 9,000 Key_Shared subscriptions, and one message with a key of 5 MB | over 9.8 s | 0.06 s |
| 9,000 subscriptions that filter out 60,000 small messages | over 4.8 s | 0.03 s |
| 9,000 Shared subscriptions and 60,000 delayed messages | over 2.3 s | 0.11 s |
| 1,000 standby producers behind 100,000 others | 1.3 s | 0.18 s |
| Closes 60,000 Failover consumers with long names | 1.7 s | 0.08 s |
| Closes 2,000 consumers that hold a million entries | 2.6 s | 0.02 s |
| 250,000 producers with names of 1 KB | killed | 101 MiB |
| 9,000 subscriptions that read entries of a dozen bytes | killed | 266 MiB |
| 600 readers that ack all but their first message | killed | 77 MiB |
| 64,000 consumers that never ack their batches | killed | 276 MiB |
| The stats of a topic with 22,000 labelled producers, eight times at once | killed | 154 MiB |
| Deletes a namespace of 320,000 partitions, eight times at once | killed | 51 MiB |
| 1,500 topic watchers, and sixteen new topics of 600 partitions | killed | 106 MiB |
| A snapshot of about 60 MB, and a trim every few seconds | 224 MB written, 435 MiB | 79 MB, 187 MiB |
| The stats of 9,990 subscriptions with long names, eight times at once | 714 MiB | 238 MiB |
| Bursts of 70,000 waiting attaches, in one shard after another | 597 MiB and rising | 263 MiB |
| 9,000 backlogs | The other tenant read 1 of 5,000 messages in 26 s | It read them all |
| Keeps nothing, and sends a byte to 1,500 topics every 2 s | 167 rolls a second | None after the first few |

Two smaller ones: refused watchers wrote 11 MB of log in ten seconds, and nothing but the namespace's quota bounded the topics of one shard.
The stories are in the [list of bugs](README.md), under "One tenant against another".

They have two causes in common. The budgets counted what a request *stores* and the time that it takes *to read*, and missed what follows
from it later: dispatch, retries, a connection's closing, a roll. And a charge is an estimate, which was right for ordinary sizes and
wrong for extreme ones.

## Counting steps

The core has no clock, so it cannot stop dispatch after 10 ms. We reasoned about three ways, and built the last.

- **Lower limits on subscriptions and consumers.** The cost is their product with the entries, so no generous limit is low enough.
- **A fixed number of entries for each topic in a round.** A tenant has as many topics as it likes.
- **Steps, counted for each namespace.** The first 100,000 of a turn are anybody's, so an ordinary turn looks nothing up. A topic always
  gets 64, because on a cluster without credentials one namespace is everybody, and its busiest topic must not starve the rest.

We have not measured what the counting costs an ordinary message.

## What held

Floods of twelve kinds of cheap request, reconnection storms, floods of HTTP requests and policy changes, 9,000 seeks by time at once,
full-size acks on 2,000 consumers (0.29 s), 200,000 consumers on one congested connection, 1,000 rivals with 4,096 key ranges each,
80,000 attaches held by a head start, unread histories of schemas, and producer ids chosen to collide in a hash table. In no run did a
broker panic, or fail to load what its predecessor had stored.

With no attack at all, the other tenant once waited 3.0 s after the kill, and so it did once after an attack, with an idle lane.
That matches five steps of its client's backoff, but we did not confirm it. In the run that reached 714 MiB one of its attaches
failed with `ConnectError`, which we did not explain and did not see again.

## Honest use

All of this ran on one lane, from one address and in one namespace.

| The load | Result |
|---|---|
| 50,000 topics, 129,000 producers, 150,000 consumers, 5,004 sockets that all reconnect | [Refused, and then four messages doubled](bugs/defaults-too-small-for-one-lane.md). With the new defaults nothing is, in 528 MiB. |
| 600 MB in messages of 4 MiB from 200 sockets, to two subscriptions | All delivered, in 217 MiB |
| A consumer that acks every second one of a million messages, and reconnects | It gets exactly 500,000 again, in 158 MiB |

## What is left

- **A large snapshot still holds up its lane.** 150,000 producers that answer no pings cost 0.9 s and 457 MiB. Only a snapshot that is
  written in parts would end that.
- **Bursts of 70,000 waiting attaches still make long turns.** All the attacks were run once more at `716ae70`, after the crates had been
  split, and this one alone failed: the other tenant waited 3.6 s. The lane used at most 0.23 s of CPU in one wait, as in the run that
  passed, but the machine had five times more work than cores, and an attach needs several turns. Our guess is that an attach is counted
  as too few steps, and that looking over all the waiting ones at each tick is not counted at all. Neither is mended.
- **The budgets add up to more than 768 MiB.** We did not run an attack that fills them all at once. `docs/limits.md` has their sum.
- **A token with eight namespaces** filled a lane's budget for attachments, and the last of them got three producers. A ninth tenant would
  fare no better. Shares would have to go by the token's subject, which a stored subscription does not have.
- **Not tried:** brokers with several lanes, attacks that last for hours, a storage node or etcd failing during an attack, many addresses,
  and the read budget, which is not shared by tenant. The attack on the quota of 500,000 topics was too slow to reach it.
