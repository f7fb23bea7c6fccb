# MirrorMaker waits for ever for the partitions of a topic that its producer has made

**Open.** A model tester found it on real processes. No fix has been tried.

**How it shows.** MirrorMaker copied none of 900 records from 300 topics of three partitions. One target had a single partition, and the log had one warning that it exists already.

**Cause.** A request's topics are created one by one, and MirrorMaker does not wait for that. Its producer asks for one that is still to come, and so creates it without partitions. Such a topic can never be given any.

**Proposed fix.** A topic that Kafka's client creates by using it gets one partition, so that it can grow. That changes its name for Pulsar's tools and in message IDs, for every such topic, so it needs a step in the changelog.

**Test.** The case `kafka/a-topic-that-a-producer-has-made-grows`, which is expected to fail.
