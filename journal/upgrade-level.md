# One level for all formats, which only an operator raises

**Verdict.** A cluster has one level in etcd. Nothing is written or sent before its level, and only `cluster finalize` raises that. Release 0.1.0 is level 1. This stands.

## The problem

With one more field in a broker's record, every running broker of release 0.1.0 exits within 3 s. 49 of the 310 commits before that release had changed a format, so every upgrade would have stopped all brokers, with no way back. The one gate that existed opened as soon as the last old node had left, so the first broker to go back died at a storage node's record.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| What marks the new? | Raising the formats' version bytes. A record's checksum covers the build's own version, so every old record would count as damaged. | The bytes stay. A level says what may be written, and readers never ask for it. |
| When does it open? | When no old node runs. That takes the way back away unasked. | By a command. |
| How does code say that something is new? | A list of additions, or an attribute on each. Either can be forgotten. | Whatever the frozen golden files do not name is new. The golden tests and the simulator's check both read those files. |
| One write or two? | One swap, conditional on all listings. etcd cannot guard a prefix through our interface, and nodes would write level 2 before the level could outlive etcd, so a rebuild could let an old build back in. | First the *floor*, which bars earlier builds. Once storage nodes have saved that, the listings are read again, and the level follows. A rebuild or a reinstated copy takes its level from the floor. |
| A broker of 0.1.0 that is frozen, and unlisted, during the command | The name in `formats` bars only a start, so it would wake and list itself again. | The floor lies under a prefix that such a broker watches, in a shape that it cannot decode. It stops. |
| A broker that hears late, and takes over a shard with level-2 data | A marker in the state ledger. It covers neither messages nor generations, and needs a format of its own. | A claim, and the swap that follows the fence, apply only if the broker knows the present level. A roll is exempt, so no owner loses a shard to it. |
| A restore from a bucket | Giving the new cluster the point's level. Its nodes may have written by their own already, and a level never falls. | The new cluster keeps its own, and refuses a point of a higher one. To go back, restore a level-1 point with release 0.1.0. |

Two things are outside the rule. Members list themselves under a new key at level 1, which release 0.1.0 passes over. And a rebuild [asks each node for its rack](bugs/a-rebuild-forgot-a-rack.md), so its nodes must run the command's build.

## What is left

A storage node of 0.1.0 that has passed its check of the formats, but has not listed itself by the second look, can join a finalized cluster. That takes going back during the command itself. It stops at the first record that it cannot read, and cannot restart.

## What checks it

The case `upgrade/rolls-forward-and-back` builds release 0.1.0 from the history. It takes eight nodes forward, back and forward again, with kills, under transactions, devices, a typed feed and a bucket, and then finalizes. In its first run 17,346 messages came once each, in 74 s on a busy machine. It judges no stall. Four seeds in eleven begin at level 1, and fail if any encoder meets a variant or a field that the frozen files lack.
