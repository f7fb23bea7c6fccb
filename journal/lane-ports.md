# How a request reaches its shard's thread

**Verdict.** Each lane has a port of its own. Handing each request from thread to thread cost 6% more CPU and 1.5 ms. **This stands.**

**The problem.** One thread, a lane, owns a shard's whole state. A stock client sends the requests of many topics down one connection. So
either the connection must belong to the right lane, or its requests must cross threads.

**Both were built.**

- *A port for each lane.* A lookup names the lane's port, so to a client every lane is a broker. Nothing crosses threads.
- *One port, and a hand-off* (commit `865a110`). A connection lives on one lane, which decodes, and mails each request to the lane that has
  its shard. Replies come back encoded. Mail moves once a turn, in one batch with one wake-up. It does not report congestion across lanes,
  which flatters it.

That commit against its parent: 100,000 messages a second, 3 brokers of 2 lanes, 8 server cores, 2,000 sockets in both. Three alternating
runs, while another cluster used the other half of the machine.

| | Broker µs for each message | Publish p50 (ms) | p99 (ms) |
|---|---|---|---|
| **A port for each lane** | 41.7, 39.7, 39.1 | 4.99, 4.83, 4.70 | 11.6, 13.9, 13.1 |
| Hand-off | 43.6, 41.7, 42.6 | 6.37, 6.24, 6.46 | 14.1, 15.8, 16.5 |

**The ports stay.** The hand-off costs 6% more CPU and 1.5 ms, and with two lanes only half of its requests cross. With more lanes nearly all would.

**A wrong guess.** We expected the hand-off to cost CPU, by copies and shared cache lines. It costs mostly time: a request waits for one more
turn on its way in, and its receipt for one more on the way out.

**What the ports cost.** A firewall must open a range. A client holds a connection to each lane and not to each broker, and the runs above hide that by
giving both designs the same number of sockets. A client with many busy topics on one connection would send fuller packets under the hand-off.
Failover, catch-up and repair were not timed both ways, since neither design changes what a shard does. The ports have one edge there: a slow
consumer or a flooding producer is pushed back by the very lane that it burdens.
