# Reads went first to the nodes that had lost their disks

**How it showed.** In the simulator's seed 28238900096847 a reader had not reached its topic's end two minutes after healing. It had never stopped, and nothing was lost. But that seed's budget allows about one read at a time, of one entry each,
for seven consumers. And for most of the backlog each read took three round trips.

**Cause.** Two of a generation's three holders had come back with empty disks. Repair gave their seats to other nodes within a second of the generation's close. But an owner reads the records of closed generations again only when a read has run out of holders,
and the third holder always answered. So the owner kept the old record, and asked the two empty nodes first for every read.

**Fix.** Among holders that are equally healthy, a node that has lost the disk which the record names is asked last (`ask_next_holder` in `owner/reader.rs`). It is still asked, so only the order changes.

**Rejected.** To read the records again whenever a holder lacks an entry. During a long repair, every shard with a backlog would read all its closed generations from etcd at each tick.

**What is left.** A node that has kept its disk but given a seat up, as by a drain, still costs a round trip until the owner reads the records again. And the owner does not spread its reads to the new holders until then.

**Cost.** None. No attempt failed.

**Test.** `a_read_goes_first_to_a_holder_that_still_has_its_disk`.
