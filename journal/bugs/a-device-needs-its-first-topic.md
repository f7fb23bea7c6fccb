# Without etcd, a device needs its first topic

**Found by** an independent test of [the fencing of sessions](an-old-connection-took-a-session-back.md), which brought it in. Trucks subscribed to notices and published scans to another topic. With etcd away and the notices' broker dead, half were sent away and could not return.

**Cause.** When its session's home does not answer, a connection asks only its first topic to vouch for it.

**Fix.** It asks all its topics. While one vouches for a broker that has no etcd, a silent subscription does not end the connection either: no other broker could serve it.
A device that does leave must wait for its home and all its topics, since any of them may hold its packet IDs.

**Test.** The case `devices/first-topic-dies-without-etcd`.
