# An older Go consumer missed a close that came just after its answer

**This bug is open, and no fix has been tried.** It loses nothing.

**How it showed.** A topic was unloaded three times within 150 ms, every four seconds. Within two minutes, ten of sixteen consumers on release 0.19 had stopped for good, with no error. Their client logged
"Consumer with ID not found while closing consumer". Neither later unloads nor broken connections brought them back. All that were hit had no queue, and read one topic; why those of other topics were spared is not known.
Readers of release 0.17 with queues of 1 to 1,000 met the same, with that line in their log, when their topic was unloaded twice within about 100 ms. They read on once their broker was killed.

**Cause.** The log shows the dropped close, and the rest is from the client's code. Before 0.20 the client begins to listen for a consumer only after another goroutine has taken the answer to its subscribe. A `CloseConsumer` that is read in between is dropped, and the consumer believes that it is attached.

**What to try.** A first grant shows that the client listens, so an eviction could wait for that, or be announced once more when a grant comes from a consumer that is not attached. Such a grant may also have merely crossed
a close that was heard, and the second close would then meet the next attach.

**Test.** `known_issue_an_old_consumer_of_gos_is_not_closed_just_after_its_answer`.
