# Small requests of Kafka's took gigabytes

**Found by** a model tester, on the real program. It is mended.

**How it showed.** An OffsetFetch of 280 KB and a Fetch of 672 KB each took a broker with 512 MiB to 2 GiB. ListOffsets that named one partition 170,000 times held other tenants up for 8 s, and DescribeConfigs that named one topic 2,500 times gathered a gigabyte. A guest that left its answers unread kept another namespace's devices from getting messages.

**Cause.** Calls copied a topic's name for each partition before anything had checked it, and worked once for each repeat. What they gathered was not charged. What was charged went to whichever namespace the client had named.

**Fix.** `bounds.rs` checks every request as it is decoded. It counts the items, weighs long names and drops repeats, and a request cannot be decoded without it. A connection's requests, answers and gathered settings are charged to its subject. While that is overdrawn, a connection that holds much for anything but records is closed. In one turn, each holder has only 256 KiB of requests begun.

**What it costs.** A request may name 100,000 partitions. One that names a partition twice with different wishes loses its connection, where Kafka would answer `INVALID_REQUEST`.

**Tests.** `a_request_that_would_cost_too_much_closes_its_connection`, `what_is_named_again_is_answered_once`, `a_call_gathers_only_so_much`, `large_requests_of_one_holder_are_begun_in_different_turns` and `a_subject_that_leaves_its_answers_unread_loses_its_connections_and_spends_nobody_elses_memory`.
