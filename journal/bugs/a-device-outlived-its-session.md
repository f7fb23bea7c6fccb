# A device outlived its session at a broker that was cut off

**Symptom.** Trucks stayed connected while their wills were published and their sessions expired, with queued orders. One that only listened got nothing, and was never sent on.

**Found by** an independent test of devices.

**Cause.** A home gave up the connections of a broker without a record, and said so in one letter that could not arrive. Nothing waited for an answer to a listener's sign of life.

**Fix.** While a broker may have no record, each connection reports to its home, and ends if it is not answered within a keep-alive (`mqtt/src/edge/hold.rs`). Ending all connections with the lease was rejected, since devices must carry on without etcd. A sign of life is now answered. Our first fix sent devices away when their home died while etcd was away, as an independent test showed. So a topic's owner may vouch in the home's place.

**Test.** The cases `devices/cut-off-edge` and `devices/home-dies-without-etcd`.
