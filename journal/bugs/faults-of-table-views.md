# Three faults inside the clients' table views

**All are open, and are the clients'.** None needs compaction.

## Python's overflowed its stack

**How it showed.** `create_table_view` of Python 3.13 ended its process with a segmentation fault, 23,500 frames deep.

**Cause.** `TableViewImpl::readAllExistingMessages` calls itself, through six frames, for each message that it finds queued. It survives only if its queue runs empty once in some 3,900 messages.
With 120,000 keys it died 16 times in 16 here, and 16 in 16 on Pulsar 4.2.4: eight times each before a compaction, and eight after.

**What a broker could do.** It could give such a reader a rest after each thousand messages. That is a guess at the client's speed, and we add no workaround for a fault that Pulsar shares.

**Remedy.** Fill a `dict` from a reader. `compaction/python-readers-through-kills` does, and `compaction/python-views-through-kills` keeps the failure.

## Go's kept a deleted key

**Cause.** Go 0.21 takes an unbatched message without payload or properties for the end of a batch, and discards it. So its view keeps the key. If that message is the topic's last, or the last is chunked, `CreateTableView` never returns.

**Remedy.** Batch tombstones, or give them a property. `compaction/go-views-a-bare-tombstone` keeps the failure. We did not run it on Pulsar.

## Java's was handed over empty

A view whose topic is named in short is handed over before it has read anything, and fills afterwards. Pulsar 4.2.4 shows the same.

**Remedy.** Write `persistent://`. `topics/java-table-view-of-a-short-name` keeps the failure.
