# Names that hash alike stalled every successor

**How it showed.** A client made 20,000 topics of one shard whose names had one hash, and left. Loading that shard then blocked a lane for tens of seconds, so
another broker took all the lane's shards, and blocked too. Other tenants waited a minute for receipts. 130,000 producer ids that hashed alike blocked a lane for 16 s.

**Cause.** The table of a shard's topics and the routes of a connection were hash tables without a key.

**Fix.** Both are trees now, as are the two others that we found: the count of each consumer's grants, and the seeds of Key_Shared consumers, which follow from
their names. A tree needs no secret, so a seed of the simulator still replays exactly. The remaining tables are keyed by numbers that a node gives out, or by
key slots, of which there are too few to collide much. The hash that chooses a topic's shard is public by design, and a namespace's topics in one shard are limited.

**Cost.** Each request finds its route by a search among its connection's ids, and no longer by one probe. We did not measure that.

**Test.** `no_hash_table_that_serves_clients_is_keyed_by_what_they_choose`. The cases `security/alike-topics` and `security/alike-ids` show the stalls.
