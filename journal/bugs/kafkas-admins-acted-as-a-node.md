# Kafka's admin calls ran with a node's rights, in one queue

**Found by** a model tester, on the real program. It is mended.

**How it showed.** A token of another tenant read any topic's settings by DescribeConfigs. The audit named a node's certificate and the broker's own address for a deletion. A guest's 2,000 connections held another tenant's CreateTopics up for 12 s. And `kafka-topics --describe` timed out at 2,000 topics, since each took 44 ms.

**Cause.** The broker called its own admin API over a new TLS connection for each request, and showed its certificate, so the API ignored the client's token. All tenants shared 16 such sockets, a call made one request at a time, and the HTTP server waited for a delayed acknowledgement on each.

**Fix.** Such a request goes to the API's routes inside the process (`transport::Inside`), where only the token counts, and the audit gets the client's address. Each holder has a queue and a share of memory of its own (`errands.rs`). A call works on eight topics at a time. The HTTP server sets `TCP_NODELAY`. A login of Kafka's also needs some right in its namespace now.

**What it costs.** Streams and Connect read their topics' settings without being admins. So any right on a topic now allows reading its properties, retention and time to live, over HTTP too. A client with the wrong namespace is told so at its login, and no longer for each topic.

**Tests.** `security/every-call-needs-its-right`, `security/kafkas-admin-is-audited`, `a_holder_that_has_all_the_requests_that_it_may_leaves_another_its_turn`, `topics_are_described_several_at_a_time_and_in_their_order` and `a_login_needs_a_right_in_its_namespace`.
