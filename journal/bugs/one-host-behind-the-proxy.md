# Behind the proxy, pulsar-rs waited for a silent broker

**How it showed.** In [the promise check](../promise-check.md), as finding 19. A producer of pulsar-rs stalled for the whole 45 s for which a broker was silent, and other clients for 5 s.

**Cause.** That client takes one host, and looks every topic up there. Each port of the shipped settings led to one broker.

**Fix.** Port 7099 of `deploy/haproxy.cfg` leads to any broker that passes the proxy's checks, and its connections to one that fails them are closed.

**Cost.** One more section to keep in step with the brokers. A consumer whose reconnection fails [still ends its stream](pulsar-rs-ends-its-stream.md).

**Go's client** is now given that port too. With three hosts, all its lookups share one rotation, so one of them can meet the dead host again and again, and doubles
its wait each time. In 75 runs of `proxy/silent-broker` and `proxy/frozen-broker` it stalled for 4.9 to 8.7 s, and one more doubling would have passed their limit of 10 s.
With the one port it stalled for 4.5 to 5.3 s in 22 runs, as the other clients do. Those two cases now give Go that port, so only [the promise check](../promise-check.md) still runs it with three hosts behind the proxy.

**Test.** The case `proxy/one-host`.
