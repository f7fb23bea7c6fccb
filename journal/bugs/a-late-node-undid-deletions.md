# A node that returned after a restore undid deletions

**Found by** an independent test of the operator's tools.

**What happened.** A topic, a feed and a schema that had been deleted since the restore were back.

**The cause.** Each node wrote back what the store lacked whenever it first met it, and could not tell lost from deleted.

**The fix.** [The catalogue has one history](../one-catalogue.md). A node writes only during a roll call, and only a newer catalogue than the store's.

**The test** is `metadata/late-node-undoes-nothing`.
