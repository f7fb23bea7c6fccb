# One client's burst takes a broker out of service for minutes

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** One application publishes to one topic as fast as it can for 18 s. The balancer moved 267 to 334 of that broker's 335 shards away, and none had come back 80 s later. At the fleet's peak, two brokers then ran at 100% and the third at 29%.

**Cause.** In `lane/src/balancer/relief.rs`, `excess_of` takes two measurements for a lasting state, and `plan` never asks whether the takers have room. `spare` then bars the broker for 120 s, and twice as long after each relapse, however idle it is.

**Proposed fix.** End the bar as soon as the broker has room to spare, and give it shards back in small steps. Move only as much as the takers can carry.

**Test.** The case `limits/burst-empties-a-broker`, which is expected to fail.
