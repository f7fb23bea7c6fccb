# Disks and links of finite capacity in the simulator

**Verdict: a drill of its own halves the capacity under a steady load, and a collapse fails it. It stands.** `cargo test -p sim --test overload` runs it.

## The problem

A simulated disk or link took a random time, whatever it was given. So no seed could show a cluster that makes its own load: a queue grows, a timeout takes that for a failure, and the roll or takeover sends the queue again.

## Options

| Option | Verdict |
|---|---|
| A capacity in every seed | Not built. A seed sends a few hundred entries, and under random faults any roll is fair, so nothing could be demanded. |
| One queue for a machine's link | Not built. A heartbeat would wait behind other connections' backlogs, which TCP does not do. |
| A fixed rate for the drill | Not built. Each change of a format would change what the drill means. |
| **Half of what the busiest machine carried just before, shared equally by its busy flows** | Chosen. |

For 30 s the cluster must store 90% of that half, send at most a tenth more for each entry, open at most two generations for each shard, and take nothing over, unless one broker alone is slow.

## What it showed

Four seeds each, before links had windows:

| Half the capacity | Stored, of what can be carried | Sent for each entry, over quiet | New generations, of 16 shards | Takeovers |
|---|---|---|---|---|
| All disks | 0.38 to 1.16 | 1.4 to 4.1 | 52 to 69 | 0 to 11 |
| All brokers' links | 0.30 to 1.15 | 1.3 to 4.2 | 25 to 63 | 10 to 45 |
| One broker's link | 0.39 to 2.05 | 1.1 to 1.4 | 4 to 12 | 0 to 4 |

A share can pass 1, because machines that were less busy have more than half of what they need.

## What it leaves out

Reads cost a disk nothing, only the outgoing side of a link is limited, a frame arrives whole, and CPU is free.
