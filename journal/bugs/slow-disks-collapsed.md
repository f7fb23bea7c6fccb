# Throughput collapsed when all disks were too slow

**How it showed.** Every sync on six storage nodes took 1.2 s, under 10,000 publishes a second. The cluster acknowledged 655 a second on average, and none at all
for ten seconds at a time, with 86 takeovers from live brokers and 2,264 rolls. Nothing was lost.

**Cause.** A queue set off the remedies that were meant for one dead node, and each of them lengthened the queue.

- After four seconds an owner sent its unanswered appends again, on the very connection on which they were still waiting. The seat then counted as having holes, which caused a roll.
- A node that is behind stops reading, and so answers no ping. After four seconds its link was dropped, and all that it carried was sent again. The node took the close for the broker's death.

**Fix.** Nothing is sent twice on one connection, unless it was refused. A node that has not read for a second says so unasked, once a second, with an empty list of answers. A lane then keeps
the link, and counts the node as slow. A node whose disk has hung for twenty seconds says nothing, as before.

That left nine takeovers, all planned: after a minute the balancer believed rates which showed only whose writes the disks had happened to serve. Each move stalled its shard for eight seconds.
It now plans nothing while as many nodes as an ack quorum have said that they are behind, and for 30 s more.

The same run now acknowledges 4,700 a second, which is about what the disks carry, and 2,400 in the worst ten seconds. No shard moves, and each rolls once.

**Not taken.** A window for each link, measured in time, [was built once](../speed-first-attempt.md). It also shortens the wait of each publish, but needs a gauge of every disk against its peers.

**Cost.** The link to a node whose disk hangs is dropped after 24 s, and not four. Its shards still roll away after one second if there is another node. A new broker gets no shards by balancing while the disks are behind.
An older broker ignores the empty list.

**Tests.** `a_slow_seat_is_sent_nothing_twice`, `a_node_that_has_stopped_reading_says_that_it_is_behind_until_it_is_hung`,
`no_shard_is_moved_while_so_many_disks_are_behind_that_they_hold_up_publishes`, and `storage/all-disks-slow`.
