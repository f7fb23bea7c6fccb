# A caller without a token escaped its bounds by asking for versions

**Found by** a model tester, on the real program. It is mended.

**How it showed.** One address held 2,950 connections, which were all of a broker's files, by sending Kafka's ApiVersions on each. 300 such callers took a broker with 512 MiB to 2 GiB, by beginning frames of 5 MB.

**Cause.** A greeter hands a socket to its lane after the first frame, and that ended the caller's place, deadline and limit of size. Pulsar's first frame is its login, but Kafka's is not. Kafka's own limits counted from the last frame, and looked only at whole ones.

**Fix.** The place and its deadline travel with the socket, and the lane's thread bounds the stranger as the greeter did. Only a good token or a node's certificate ends that earlier. A place that is freed on one thread wakes the thread whose callers wait for it. Kafka's own two limits are deleted, and a stranger gets eight answers at most.

At first the whole login had 5 s. Another tester showed that Java's consumer then never logs in if it is polled once a second without a wait, since it takes one step at each poll. So each request renews the time, up to 30 s in all.

A token of Kafka's is still checked on its lane's thread. In a flood of forged tokens on a busy machine, the signature took about 0.14 ms of the lane's 0.3 ms for each login, while the handshake took 1.3 ms of a greeter's. So the greeters run out first, and the lane's part is charged to the caller's address like any request. We left it there.

**What it costs.** A client of Kafka's has 5 s for each request of its login, where it had 30 s, and its token may have 32 KiB and not 64.

**Tests.** `security/kafkas-strangers-are-bounded`, `a_stranger_gets_only_a_few_answers` and `each_step_of_a_login_gives_it_more_time_but_not_for_ever`.
