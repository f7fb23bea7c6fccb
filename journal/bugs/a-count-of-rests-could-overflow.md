# A count of housekeepings could overflow, and end the broker

**Found by** an independent reading of deduplication. It was not seen on the real system.

**Cause.** `DoubtedPongs::rests` has eight bits, and only a pong reset it. A Go producer that had reconnected, and was then not pinged for 21 minutes, would have overflowed it.

**Fix.** It saturates. The other fields of 8 and 16 bits that the topics and MQTT count in were read too, and each has a bound.

**Test.** `a_pong_may_stay_in_doubt_for_any_time`.
