# Which storage nodes a lane calls

**Verdict.** Before it chooses seats, and while any node is silent, a lane pings only its *circle*: its copyset, the nodes on which it has seats, and 24 spares. It still keeps an idle connection to every node.

    cargo test -p sim --test many_nodes

## The problem

[With 336 brokers and 672 storage nodes](full-size.md#what-was-full-and-what-to-do-about-it) the cluster was founded in 15 s and was quiet while idle, but carried no load.
A lane pinged every node before it chose seats, and at every tick while any was silent. That is 2.3 million pings a second. They filled the network, which silenced more nodes, and so it never ended.

## The rule

Each rack gives as many spares. A lane begins at its own place in each rack, by its rank, so every node is the spare of as many lanes: 12 of 336 in that cluster. A spare that is silent, sick, full or draining gives way to the next (`owner/circle.rs`).
Placement did not change. It already preferred the nodes that have just answered, and those are now the circle. A cluster of up to 24 nodes behaves as before.

| Pings in a tick, while part of a rack is silent | Before | After |
|---|--:|--:|
| In the simulator, with 8 lanes, 60 nodes and 6 spares, as the live nodes read them | 303 to 342, over 4 seeds | 80 to 90, over 16 |
| One lane among 672 nodes, in a unit test | 672, by the rule | at most 50 |

Six in nineteen of the simulator's fresh seeds give a lane one to three spares, so that its small clusters have nodes outside a circle.

## The rival that was not built

The first plan was to dial only the circle too, and other nodes when a read or a fence needs them. The run had shown that the connections were not the trouble, since all of them were open while the cluster was quiet. And much rests on them:

- A lane takes a node without a connection for absent. That decides what stays on the disks beside a bucket, what a far rack is known to hold, and when moved seats are looked up.
- The ring of copysets needs every node's free space, and the lanes add up their loads through the nodes. One idle node is pinged at each tick for that, which costs each lane the same in any cluster.
- A takeover's fences and the reports on a silent owner would first wait for a handshake.

So the sockets still grow with lanes times nodes. A broker of four lanes among 672 nodes has 2,688, and each node has one for every lane of the cluster.

## What it costs, and what is left

- A lane notices a silent node outside its circle only when it reads there, or at that node's turn, which comes every 67 s among 672 nodes. If all holders of some entries fall silent at once, their owner may therefore stand aside for an heir that has not yet noticed.
- A node that has stopped reading says so to every lane five times a second. That also grows with the square of the cluster, but only while disks are overloaded.
