# The first node to meet a restored etcd decided what came back

**Found by** reading, and shown by an independent test of the operator's tools.

**What happened.** A topic got 2 of its 4 partitions back, and a schema's version was given out twice.

**The cause.** What the first node had written passed for a later change, which the others left alone.

**The fix.** [The catalogue has one history](../one-catalogue.md). etcd notes which copy it has been given, and a newer one replaces that.

**The test** is `metadata/old-copy-goes-first`.
