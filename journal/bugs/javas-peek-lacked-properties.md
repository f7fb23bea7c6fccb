# Java's peek lacked a message's properties

**Found by** an independent test of clients' records. Java's admin library showed an unbatched message without its properties, event time or schema version, and with a binary key still in Base64.

**Cause.** It looks for the header `X-Pulsar-PROPERTY` in exactly that case, and hyper writes every name in lower case. The other headers were not sent.

**Fix.** That header is spelt as Java wants it (`transport/src/spelling.rs`), and its JSON is all ASCII. A peek also has the headers for the event time, a null value, a binary key, the ordering key, the schema version, the origin and chunks.
A proxy that rewrites HTTP must keep the case. The shipped one passes TCP through.

**What a header cannot carry.** A key that is not printable ASCII was silently left out, so that Java showed it as null. Other callers now get it as UTF-8, but Java's library would take those bytes for Latin-1. It also refuses an answer with over 8 KiB of headers, in which an escaped character takes six bytes.
And for every caller, HTTP allows no control character in a header, and takes blanks off a value's ends. The library has no other way to learn a key, so each such peek is now refused with 501 and the reason.

**Tests.** `a_key_is_shown_as_it_is_or_the_peek_is_refused`, and `aPeekShowsWhatAConsumerSees` in `tests/java/src/Admin.java`.
