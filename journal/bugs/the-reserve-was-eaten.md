# Compactions, acks and a third seat used up the reserve, and then nothing could be freed

**Found by** independent tests of the core and of racks, on small disks.

**How it showed.** Two nodes refused every append. No topic could be read, and neither a deletion nor retention made room. It took one compaction of a topic that filled half of the disks, or 84,000 acks on
full disks with a reserve of 4 MiB, or plain publishes to a third, smaller disk and then the loss of another rack.

**Cause.** Only producers were refused on full disks. A node took any entry until half of its reserve was gone, and none after that. A trim needs two entries, and a takeover one.

**Fix.** Every writer has a class, and `storage-engine/src/space.rs` lists the level at which the node stops each. That alone would not do: tickets are confirmed in order, so a refused ack holds up the trim
behind it. So owners also keep to shares of what is left (`topics/src/shared/disk_room.rs`).

- A full node gets no seat and no frames while an ack quorum has room.
- On full disks a state ledger that is mostly dead is closed and replaced by a snapshot. If that lags, its commits come a second apart. Snapshots that can wait take turns.
- A pass estimates its table after the survey, and waits for room before it writes any. A small table is made even on full disks, since retention cannot pass a topic's horizon.
- The blocks of an unfinished first pass are trimmed. Before, they stayed until a table was made.
- The levels are below the old one, so a cluster that an earlier build has wedged comes back.

**Cost.** On full disks, receipts for acks can take a second, and busy shards roll more often. A third node that is full gets no copies from that moment, and not half a reserve later.

**Limits.** State that is live, such as new subscriptions, can still outgrow a reserve that is too small for it.

**A bug of that fix.** An independent test found that a table of 1 MB was never made on full disks with 32 MiB of reserve, since its share was divided among all lanes. Retention then freed nothing. A pass may now take a quarter of what is left, and asks again for each block (`a_small_table_fits_on_full_disks_however_many_lanes_there_are`).

The same test showed that [several passes could fill the disks together](compactions-filled-the-disks-together.md).

**Tests.** `storage/table-too-large`, `storage/acks-on-full-disks` and `storage/third-disk-fills` fail on 451d1bec. `storage/full-until-compacted` guards the small table.
Also `a_full_node_has_a_seat_only_while_producers_are_refused` and `a_node_at_its_capacity_resumes_once_a_generation_is_dropped`.
The simulator fills every disk beside each feature with `--full-disks`, and in `full_disks_can_be_freed_and_lose_nothing`.
