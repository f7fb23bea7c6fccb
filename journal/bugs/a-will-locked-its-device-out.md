# A will locked its device out, or was dropped

**Symptom.** A truck whose own queue was over the backlog limit was refused for ever. Under `producer_exception`, or with full retained messages, its will was dropped.

**Found by** an independent test of devices.

**Cause.** A session takes no connection until its will is stored. That waited for room, which only the truck could make.

**Fix.** Wills have their own producer, which passes the backlog limit, and twice the room for retained messages. That producer at first counted against `maxProducers`, which lost wills, as an independent test showed.

**Test.** The cases `devices/will-at-the-cap-on-producers`, `devices/will-while-producers-are-held` and `devices/will-while-producers-fail`, `a_retained_will_comes_although_the_retained_messages_are_full`.
