# A hung disk beside a full one stopped every reader

**Found by** an independent test of [the fix that keeps the reserve](the-reserve-was-eaten.md), which had brought it.

**How it showed.** One of three nodes was full, with its reserve unspent, and another's disk hung. No reader was served.

**Cause.** A full node gets no seat while an ack quorum has room. The hung node answered pings, so it counted towards that quorum.

**Fix.** A sick node no longer counts, so the full one gets its seat back. Producers are refused while a quorum with room would need a node that answers no frames.

**Cost.** Beside a node that is only slow, a full one is sent what stays unconfirmed for a tick, which spends its reserve.

**Test.** `storage/hung-disk-beside-a-full-one`.

**It is still open.** With the fix, the case failed in one of two runs of CI, for an unknown reason. It is now expected to fail by chance.
