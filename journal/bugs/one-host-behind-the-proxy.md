# Behind the proxy, pulsar-rs waited for a silent broker

**How it showed.** In [the promise check](../promise-check.md), as finding 19. A producer of pulsar-rs stalled for the whole 45 s for which a broker was silent, and other clients for 5 s.

**Cause.** That client takes one host, and looks every topic up there. Each port of the shipped settings led to one broker.

**Fix.** Port 7099 of `deploy/haproxy.cfg` leads to any broker that passes the proxy's checks, and its connections to one that fails them are closed.

**Cost.** One more section to keep in step with the brokers. A consumer whose reconnection fails [still ends its stream](pulsar-rs-ends-its-stream.md).

**Test.** The case `proxy/one-host`.
