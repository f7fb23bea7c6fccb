# A session's place was given up by guesswork

**Symptoms.** A screen that had one unfinished delivery at QoS 2 was sent away at every connection. Another that turned a page of 60 trucks had up to 54 filters refused. And a topic that a device had left came back 8 s after its deletion.

**Found by** a model tester.

**Cause.** A link's run outlived its last filter, and the edge guessed from its own memory whether the topic had anything under way. It guessed "nothing" before a new run's first release, and the topic then refused the departure. A `SUBSCRIBE` waited for one free place, however many it needed. And the idle run's sign of life, answered by a topic that was gone, made the link join again.

**Fix.** The topic says when a guest has no filter and no delivery at QoS 2, once that is saved. The edge then ends the run, and only a link without a run is left. A `SUBSCRIBE` waits for all the places that it needs, while the device's acks are read, even behind its later packets. A link that wants nothing of a topic becomes absent when its guest is gone.

**Cost.** One parcel is new at level 2. What is unsent below QoS 2 is dropped with a topic's last filter, as the standard allows. A device that never finishes a delivery hears of its refusal after 10 s, and not at once.

**Tests.** The later ones in `mqtt/tests/devices/places.rs`.
