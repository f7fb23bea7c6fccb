# A broker's dead machine held its clients for a minute or more

**Found by** `hangs/silent-broker`. A broker's machine lost power, and its shards had new owners after 2.3 s. But Java's client stalled for 58 s, Python's
for up to 78 s and Go's for 100 s, and once for 493. Their sends timed out meanwhile.

**Cause.** A client leaves a broker when its socket closes, or when its own keep-alive fails. A machine without power closes nothing.

**Why no broker can mend it.** The client listens only to that socket, and nobody alive holds its other end. It sends nothing to any other broker
about that topic until it has given the socket up. So something that is alive must hold the client's socket in the first place.

**Fix.** `deploy/haproxy.cfg` asks each broker's `/ready` every second, and closes that broker's connections after three questions have had no answer.
It covers every lane and the HTTP port, and passes TLS through. The installation guide recommends it. The product did not change.

**A bug of the first configuration.** A broker lets one address have 512 connections without a token, and the proxy's checks come from the same address as its callers. So anybody who
kept 1,500 silent connections to an HTTP port made the checks wait, and the proxy then cut off all that broker's clients. The proxy now lets only 480 through to that port, with or without a token. `proxy/flooded-http-port` shows it.

**Cost.** One more hop for each message, and a machine whose death stalls every client. Brokers see all clients at one address. A broker that is
paused for over four seconds loses its connections, as it loses its shards anyway. Clients that connect directly still stall, which stays a known issue.

**Tried before.** A proxy of our own [was built and withdrawn](../speed-first-attempt.md). It freed clients in 2 s, but took 1,600 lines.

**Test.** `proxy/silent-broker` and `proxy/frozen-broker`, with TLS, tokens, and default Java, Go and Python clients. None may stall for 10 s or fail a send.
They stalled for 5.3 to 5.9 s. Both cases fail if `on-marked-down shutdown-sessions` is taken out of the configuration.
