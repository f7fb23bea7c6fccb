# A backlog in one request of Kafka's was never taken

**Found by** a model tester, on the real program. It is mended.

**How it showed.** franz-go with default settings sent 4 MB a second, and its broker was away for 4 s. It then put its whole backlog into one request. The broker closed the connection, and the client sent the same again for ever, with no error. In a cluster without TLS that listed any `proxies`, a first request of 500 kB met the same fate.

**Cause.** A request was bounded like a batch, at 5 MiB, because a lane's buffers are made for that. Kafka takes 100 MiB, and franz-go, Sarama and KafkaJS rely on it. In the second case a greeter waited for a whole first frame, which a stranger's 32 KiB did not allow.

**Fix.** A larger produce is read one batch at a time (`pieces.rs`). Each piece is a produce of its own, and the last answers for all. A batch that is itself too large is passed over as it comes, and gets `MESSAGE_TOO_LARGE`. Larger buffers were not chosen: a lane would have needed five such frames' worth, which is more than a small broker has. A greeter hands a connection of Kafka's on by its first bytes.

**What it costs.** If such a request turns out to be malformed half way, its first batches are stored although the connection closes. That is an unknown outcome, as after any broken connection.

**Tests.** `a_produce_that_is_larger_than_the_buffers_is_read_a_batch_at_a_time` and `a_large_produce_whose_size_is_wrong_closes_its_connection`. The case `security/kafkas-first-request-may-be-large` has the greeter.
