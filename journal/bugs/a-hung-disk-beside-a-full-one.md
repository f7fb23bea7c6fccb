# A hung disk beside a full one stopped every reader

**Found by** an independent test of [the fix that keeps the reserve](the-reserve-was-eaten.md), which had brought it.

**How it showed.** One of three nodes was full, with its reserve unspent, and another's disk hung. No reader was served.

**Cause.** A full node gets no seat while an ack quorum has room. The hung node answered pings, so it counted towards that quorum.

**Fix.** A sick node no longer counts, so the full one gets its seat back. Producers are refused while a quorum with room would need a node that answers no frames.

**Cost.** Beside a node that is only slow, a full one is sent what stays unconfirmed for a tick, which spends its reserve.

**Test.** `storage/hung-disk-beside-a-full-one`.

## A second cause: repair took the reserve

With that fix, the case still failed in one of two runs of CI. The small node's log showed 3 MB free, and none 0.3 s later.

Repair stores up to 8 MiB at once, and the node took all of it if it had any room beyond its reserve. A measurement of the free space also forgot what such stores had yet to write.
Now a store is cut short at the reserve, and counts until it is written.

`storage/repair-fills-a-third-disk` forces it, and so does `a_pull_that_is_larger_than_the_disk_leaves_the_reserve`.
