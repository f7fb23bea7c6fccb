# A schema that came with a message was not translated for the feed

**Found by** an independent test of feeds. A partitioned topic had a schema, then a feed, and then grew. Java's `newMessage(schema)` on the new partition reached the feed's consumer with its fields swapped.

**Cause.** A topic learnt its feed's numbers only at the feed's creation, or from an attach that brought a schema. Having none meant both "needs none" and "has not asked".

**Fix.** A source takes no message that names a version until its owner has asked the catalogue. Otherwise the producer is made to attach again, and that attach asks. Fetching the numbers wherever a topic is made would have had to cover each such place, and would not have mended the topics that exist.

**A bug of that fix.** An independent test of it found that this handed an exclusive producer's topic to its standby. The producer now keeps its place (`feeds/schema-by-message-deposes-no-leader`).

**Cost.** A producer without a schema of its own that names one for a message reconnects once after each takeover. A source's publish tests one more flag.

**Tests.** `a_source_takes_no_message_with_a_version_until_it_knows_its_feeds_numbers`, and the case `feeds/schema-by-message-in-an-added-partition`.
