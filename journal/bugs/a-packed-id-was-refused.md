# An ack was refused once its ID had been packed into 64 bits

**How it showed.** Java's `MessageIdUtils` turns an ID into an offset and back, and connectors keep such offsets. An ack of the result failed with
"that id is another topic's", or did nothing if it asked for no receipt. The subscription then began again at its first message.

**Cause.** The helper keeps 36 bits of the ledger number, which leaves out the topic's tag. A seek allowed for that, and an ack did not.

**Fix.** A packed ID is judged by what is left. It must name an entry that the topic has, in a generation in which it has a ledger. After a skip, ten
bits of the tag must match too, and for a late topic its slot. A whole ID is checked as before.

**A start at one.** A reader that resumed after a packed ID got that message again, and one that started beyond the last was told for ever that more was available. Its client compares IDs
with its start by number, and the broker cannot know whether it is inclusive. So that one message is now delivered under the packed ID, and a reader is told a packed last ID while the topic ends at or before
its start. A durable subscription forgets this at a takeover, and may then repeat that message. `topics/java-resumes-at-a-packed-id` shows it.

**What is given up.** A packed ID of another topic acks this topic's entry if both have one at that place in a generation with that number.
We could move nine bits of the tag into the 36 for new generations. But scripts read a generation's number from those bits, and topics of one shard would still look alike.

**Tests.** `an_ack_of_an_id_that_was_packed_into_64_bits_is_taken`, `an_id_that_cannot_be_this_topics_acks_nothing`, and the case `topics/java-acks-a-packed-id`.
