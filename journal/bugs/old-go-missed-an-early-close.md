# An older Go consumer missed a close that came just after its answer

**How it showed.** A topic was unloaded three times within 150 ms, every four seconds. Within two minutes, ten of sixteen consumers on release 0.19 had stopped for good, with no error. Their client logged
"Consumer with ID not found while closing consumer". Neither later unloads nor broken connections brought them back. All that were hit had no queue, and read one topic; why those of other topics were spared is not known.
Readers of release 0.17 with queues of 1 to 1,000 met the same, with that line in their log, when their topic was unloaded twice within about 100 ms. They read on once their broker was killed.

**Cause.** The log shows the dropped close, and the rest is from the client's code. Before 0.20 the client begins to listen for a consumer only after another goroutine has taken the answer to its subscribe. A `CloseConsumer` that is read in between is dropped, and the consumer believes that it is attached.

**Fix.** If such a client's consumer is closed within five seconds of the answer to its subscribe, the close is repeated after about a quarter of a second, and after 1, 4, 16 and 64 s
(`pulsar/src/quirks/missed_close.rs`). That ends when the consumer subscribes again on that connection, or closes itself. A repeat cannot meet the next attach: one that crosses a subscribe is read
before its answer, and so is dropped for the same reason as the first. Later releases listen from before their subscribe, so they get no repeat, and nor does a client that names no release.

**That was not enough.** A client that stood still for over five seconds, as a paused process does, read the answer and a later close together, and still waited for ever. A consumer that has missed a close
grants permits once it listens, or, if it has no queue, once its application waits. So any close is also repeated at each grant that follows it, until the consumer subscribes again on that connection.

**Rejected.** To hold the close back until the first grant. A consumer without a queue grants nothing until its application calls, and a grant can be left over from the earlier attachment.

**Cost.** A client that did hear the first close, and has gone to another connection, logs up to five warnings that it has no such consumer. It logs one more for each grant that
has crossed a close. A connection remembers 4,096 closed consumers.

**Tests.** `an_old_consumer_of_gos_that_is_closed_just_after_its_answer_is_closed_again` and `no_close_is_repeated_that_was_heard_or_could_hit_the_next_subscribe`.
The case `clients/old-go-consumer-listens-late` forces the moment with release 0.17, by a logger that is slow just there. The longer standstill is in
`an_old_consumer_of_gos_that_grants_after_its_close_is_closed_again_however_late` and `clients/old-go-consumer-stands-still-before-it-listens`.
