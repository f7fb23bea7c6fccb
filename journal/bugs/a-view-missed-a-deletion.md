# A view missed a deletion, or stayed on an old table

**Found by** independent tests of billing and of the clients.

**Symptom.** A slow table view, and a reader that went on from a saved ID, kept a deleted key. A durable view that was down for longer than the time to live kept old values too.

**Cause.** A table has no tombstones, yet whoever could not go on in its own got the newest. And limits acked a view's messages once it had left its table.

**Fix.** A pass records the last tombstone that it leaves out, and the first value of any deleted key (`Deletions`). `choose_view` gives nobody who lies between those a newer table: it gets the log, or a refusal if retention has cut that.
No limit moves a view's cursor. As for a reader, limits only let retention pass it. Clients retry a refused reconnection and tell their application nothing, so a time to live takes no tombstone from an attached view.

**Cost.** A pass takes 31 bytes a key, where it took 26. Such a consumer gets expired messages while the log has them. A hung, attached view that is owed a deletion holds the log, unless a backlog limit evicts.
A reader whose saved ID is before the last tombstone is refused even if it had read the table that lacks it: its ID is the same in both cases.

**Not built.** Keeping tombstones for the views that lag. It cannot serve a saved ID, of which the server knows nothing, and new readers would be sent them.

**Tables of earlier builds** recorded no deletion, and nothing tells them from tables that have none. So a topic that was compacted before level 2 is taken, as it is loaded, to have had a deletion just before its horizon (`operations/earlier_tables.rs`).
The record `Vouched` then keeps that from being done again. A reader with a saved ID inside such a table may be refused once without need. A seek frees a view of the promise, as before.

**Tests.** `views::no_limit_drops_what_a_view_can_still_read` and the five after it, in `pulsar`.

`a_view_meets_a_deletion_that_an_earlier_build_has_compacted_or_is_refused` takes those records out of the state.
