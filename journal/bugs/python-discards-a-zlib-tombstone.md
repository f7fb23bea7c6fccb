# Python discards an empty message that ZLib has compressed

**This is open, and the client's fault.** An independent test of the core found it.

**How it shows.** A producer with `CompressionType.ZLib` sends a value and then a tombstone, unbatched. Python's reader gets only the value, so a view keeps the key.

**Cause.** The client drops the message. The broker delivers it whole: a scripted consumer gets it, and zlib unpacks it to no bytes. Apache Pulsar was not tried.

**Nothing has been tried in the server**, which would have to rewrite a producer's message. With LZ4 the reader gets both.

**Test.** `compaction/python-reads-a-zlib-tombstone` is expected to fail.
