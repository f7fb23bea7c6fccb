# Java's peek lacked a message's properties

**Found by** an independent test of clients' records. Java's admin library showed an unbatched message without its properties, event time or schema version, and with a binary key still in Base64.

**Cause.** It looks for the header `X-Pulsar-PROPERTY` in exactly that case, and hyper writes every name in lower case. The other headers were not sent.

**Fix.** That header is spelt as Java wants it (`transport/src/spelling.rs`), and its JSON is all ASCII. A peek also has the headers for the event time, a null value, a binary key, the ordering key, the schema version, the origin and chunks.
A proxy that rewrites HTTP must keep the case. The shipped one passes TCP through.

**Cost.** Java refuses an answer with over 8 KiB of headers, and an escaped character takes six bytes. So its peek fails at a message with some 1,300 such characters in its properties.

**Test.** `aPeekShowsWhatAConsumerSees` in `tests/java/src/Admin.java`.
