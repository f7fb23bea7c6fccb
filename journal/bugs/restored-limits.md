# A restore of etcd brought back a limit that had been lifted

**How it showed.** etcd was restored from before a time to live was lifted. The old limit dropped all acknowledged messages within seconds, in a shard that
carried on and in one that `import-shards` had brought forward.

**Cause.** The roll call protects the shards' histories, but nothing protected the policies, which brokers applied as they found them.

**Fix.** A key in etcd says that the retentions up to some revision are from before a restore. Those drop nothing until each limit is set again, or `retention
confirm` is run. Three things write that key: the transaction that stops a shard, a process that sees etcd go backwards, and a shard that has seen newer limits
than etcd has had.

For the last, each shard keeps in its state ledger the newest version of the limits that it has seen, which is a roll call and a revision. When a roll call
begins, etcd notes the last version under the one before. A shard whose version is from an earlier roll call drops nothing until etcd has compared the two, so
an ordinary cold start needs no operator. A revision alone would not do, since a restored etcd soon uses the lost ones again.

That left a restore unnoticed if no shard had saved the lost change, as within a second of it, or with no broker running. So the storage nodes save that version
too, and have etcd judge it before they register (`storage-node/src/limits.rs`). A change of the limits succeeds only once two of them have saved it, or in general as many as
must sync an entry. The roll call then cannot end without one that knows of it.

**Cost.** Formats: the keys `live/limits-changed`, `live/restored`, `live/unconfirmed` and `starts`, and the record `LimitsSeen` in the state ledger. Each
change of a limit makes every shard that has topics write one small commit. After a restore, disks fill until an operator confirms the limits; the alert
`LimitsUnconfirmed` says so. A storage node has the file `limits-seen`, the key `limits-saved/` and one more watch. A change of a limit waits for their syncs, and is
answered with an error, although it holds, while too few of them run. Once a cluster has had a limit, a storage node starts only when etcd's term has been vouched for.

**Test.** `a_restore_that_stops_no_shard_suspends_each_limit_until_it_is_set_again`, `a_restore_that_stops_a_shard_suspends_the_limits_until_they_are_confirmed`,
`a_restore_from_before_a_lift_that_no_shard_had_saved_suspends_the_limit` and `limits_hold_after_ordinary_cold_starts`.
