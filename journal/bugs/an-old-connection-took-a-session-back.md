# A connection that its device had given up took the session back

**Symptom.** A broker woke from a pause, and served `CONNECT`s that trucks had long replaced. Of 120 messages that completed at QoS 2, 60 were stored twice and 60 never. With a clean start, 50 of 50 queued orders were deleted.

**Found by** an independent test of devices.

**Cause.** A home took the last connection to arrive for the newest. The old one left packet IDs held, and later messages under them passed for resends.

**Fix.** Connections are ordered by their ages, which include their wait in the kernel (`mqtt/src/home/seniority.rs`). Looking for the socket's close was rejected: a close can be lost, and many scripts publish and close without waiting for `CONNACK`. So were wall clocks, which two owners of a home do not share.

It costs two small records for each connection, and an ended session is remembered for 40 s. A device that has waited for a takeover for longer than its last connection had lasted is closed, and calls again. A proxy that holds a call back before it dials the broker [hides that part of its age](a-proxy-hid-a-calls-age.md).

**Test.** `an_older_connection_does_not_clean_the_session_of_a_newer_one`, the case `devices/stale-connect`, and the simulator's audit of wills.
