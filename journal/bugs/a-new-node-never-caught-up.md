# A node of a new cluster never said that it had caught up

**Symptom.** With no fault at all, 27 of a new cluster's 40 storage nodes still answered 503 at `/caught-up` after 15 s, and 2 of 12 in another. That would have held up a rolling restart for good. No data was at risk, and 0.1.0 did not have the bug. The promise check found it, in its first scenario with 40 nodes.

**Cause.** A node has caught up only once it has saved a copy of the catalogue, or knows that it is not to keep one. While few nodes had registered, a newcomer was in line to keep a copy, but could not begin before it was a member. So it waited until it had to begin.
Nodes with earlier names then joined and took its place. That moment therefore never came, and the node did not look again until a roll call or its next start.

**Fix.** Such a node also looks again when the watch shows that it has been passed over (`until_watch_says` in `storage-node/src/catalogue_keeper.rs`). It still takes the store's word for that, and not the watch's.

**Test.** The case `racks/new-nodes-catch-up` founds a cluster of 24 storage nodes. The simulator does not run this part of the driver.
