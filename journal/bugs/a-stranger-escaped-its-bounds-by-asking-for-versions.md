# A caller without a token escaped its bounds by asking for versions

**Found by** a model tester, on the real program. It is mended.

**How it showed.** One address held 2,950 connections, which were all of a broker's files, by sending Kafka's ApiVersions on each. 300 such callers took a broker with 512 MiB to 2 GiB, by beginning frames of 5 MB.

**Cause.** A greeter hands a socket to its lane after the first frame, and that ended the caller's place, deadline and limit of size. Pulsar's first frame is its login, but Kafka's is not. Kafka's own limits counted from the last frame, and looked only at whole ones.

**Fix.** The place and its deadline travel with the socket, and the lane's thread bounds the stranger as the greeter did. Only a good token or a node's certificate ends that earlier. A place that is freed on one thread wakes the thread whose callers wait for it. Kafka's own two limits are deleted.

**What it costs.** A client of Kafka's has 5 s for its handshake and login, where it had 30 s for each request, and its token may have 32 KiB and not 64.

**Tests.** `security/kafkas-strangers-are-bounded`.
