# Without etcd, a device needs its first topic

**Found by** an independent test of [the fencing of sessions](an-old-connection-took-a-session-back.md), which brought it in. Trucks subscribed to notices and published scans to another topic. With etcd away and the notices' broker dead, half were sent away and could not return. **It is open.** The case `devices/first-topic-dies-without-etcd` shows it.

**Cause.** When its session's home does not answer, a connection asks only its first topic to vouch for it (`mqtt/src/edge/connection.rs`).

**Left to try.** Ask each of its topics. The fencing stays, since without it messages were lost.
