# Nodes that stay named, and a chart that rolls

**Members, brokers and gateways enter themselves in a roster in etcd, which outlasts their death.** The console visits all that it names. The chart's job waits on that survey between restarts.

## The problem

In a trial in a browser, the console said "All data is safe" in green beside a dead member of etcd, and listed no member at all. A dead broker was named for 8 s, until its lease ended. With two of three dead it said "1 of 2 running". Its disks were green at 84% and full at 86%, since it counted the reserve as free. And the chart restarted nothing, because nothing but a person could tell when the next pod might go.

## Where to remember a node

None of these was timed. The cost is one read of etcd by each node every 30 s.

| Option | Verdict |
|---|---|
| Each console remembers the brokers that it has seen | A broker that starts after the death knows nothing, and two consoles disagree. |
| Infer them from the takeovers, as before | It misses a broker that owned no shard, and forgets when the successors restart. |
| A record that the survey reads from etcd | It cannot name the dead members just when two of them are dead. |
| **A record under the prefix that brokers watch** | Each broker has it in memory, with or without etcd. |

Release 0.1.0 passes over unknown keys under that prefix, so the roster is written at level 1 too. It must be, since it is most wanted during an upgrade. A member enters its peers as well, so those that still run 0.1.0 are named from the first restart on. Storage nodes do not copy the roster: after a rebuild the living enter themselves again, and the dead are forgotten.

That is the one exception to the rule that a new key waits for `cluster finalize`, so we read every place where `c27398b7` lists or watches a range that holds `live/roster/`:

| Who, in 0.1.0 | What it does with the key |
|---|---|
| A broker, which watches `live/` | `Event::change` tries each known prefix before it decodes anything, and none begins `live/roster/`. It returns `None`. |
| A storage node's copy of the catalogue, which follows all keys | `is_copied` drops the event first. The node's other watch is of `live/storage`. |
| A rebuild or a restore | It deletes the key unread, with all others. The living enter themselves again. |
| The conversion from format 2, at a member's start | It rewrites only records of another format's version, and the roster has the same version byte as every other record. |

A clean stop does not remove an entry. A broker that systemd has stopped and cannot start again is as absent as one that crashed. The price is one command, `cluster retire`, for each broker that is removed on purpose.

## How the chart rolls

| Option | Verdict |
|---|---|
| `RollingUpdate` | There is a StatefulSet for each zone, and Kubernetes rolls them all at once, so all three members would stop together. |
| One StatefulSet for each role | A pod could then not be told its zone, and readiness would have to mean "caught up", which a Service must not wait for. |
| A hook of Helm's | Helm gives up after five minutes, and catching up can take longer. |
| An operator | It is a second program to run and to upgrade, for a loop of ten lines. |
| **A plain job, named by a hash of the values** | Helm replaces it at each change, and it keeps no state. |

The job knows nothing of Ledgerline's rules. They are in `cluster status --wait`, which serves systemd and Ansible as well. It wants four surveys in a row without an obstacle, because a survey keeps a node's last answer until a visit has failed.

## The drill

`make drills DRILLS=upgrade` goes forward, back, forward and finalizes. A report has only its worst stall, so each step has a load of its own, and only the step in which brokers of 0.1.0 stop may stall for 3 s.

Its first run used a debug build at 3,600 messages a second, on a machine with four times more work than cores. Nothing was lost, but it missed three limits:

| Step | Worst stall | Its limit | Took | Its load lasts |
|---|--:|--:|--:|--:|
| Members and storage nodes forward | 0.94 s | 1 s | **46 s** | 25 s |
| Brokers forward | 1.77 s | 3 s | 19 s | 20 s |
| Everything back | **3.76 s** | 1 s | **82 s** | 40 s |
| Finalize | 0.08 s | 1 s | 0.2 s | 5 s |

The long stall began as the first broker of this build stopped, at level 1. The lengths of the loads were guesses, and the restarts that came after a load had ended were not judged.

A second run at `9eec59d1`, again of a debug build on a starved machine, stalled for 0.33 s and 2.7 s in the first two steps. It was ended during the third, in which publishes waited 6 s as the first broker stopped, and 12 s as the second did.
The first had 495 shards, and nearly all traffic stood still, not only its own. A guess is that [eight fixed turns](turns-at-a-clean-stop.md) give starved successors too much at once, since they no longer ration their claims. That has not been shown, and the drill has not run to its end on a quiet machine.

Two more runs used the release build of `0d50867c` and a debug build of 0.1.0, at 7,200 messages a second. In the first the machine's load rose to 400, and the drill gave up on a storage node that could not reach etcd. In the second it was between 75 and 250. Nothing was lost, but the three rolling steps **stalled for 30, 9.8 and 6.2 s**, and took 173, 22 and 89 s. Finalizing stalled for 0.1 s. A restarted storage node took 5 to 39 s to catch up, so five of them may not fit into the first step's load even on a quiet machine.
