# A feed or a chunked message bars Kafka's deletion of records

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** A topic has no group, subscription or consumer. Every deletion fails if the topic belongs to a feed and its namespace has the default retention. So does one whose offset lies between two chunked messages. The refusal blames a group.

**Cause.** `delete_before` in `topics/src/operations/retention.rs` asks what the feed has released without calling `feed_life::review`, which runs only under a retention. And `Uploads::start_by` gives 0 for any place before the end of the last chunked message.

**Proposed fix.** Review the feed first. Hold back only for a chunked message that spans the offset.

**Test.** The cases `kafka/feed-bars-every-deletion` and `kafka/chunks-bar-a-deletion`, which are expected to fail.
