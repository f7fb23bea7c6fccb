# After a seek by time, Go's acks in transactions were refused

**Found by** an independent test of clients.

**How it showed.** A lone Go worker was told that a message which it had just got "was delivered too long ago".

**Cause.** Go's acks need each batch's count of messages, which a read teaches the topic. A search's reads do not, and the first deliveries came from what the search had read.

**Fix.** A durable subscription drops that when its search ends. It costs one read.

**Test.** `go_can_ack_in_a_transaction_what_a_seek_by_time_has_read`.
