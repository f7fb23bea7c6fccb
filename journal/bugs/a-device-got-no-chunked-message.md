# A device got no message that was chunked, encrypted or large

**Symptom.** A truck got 0 of 6 maps of 20 MB, and 0 of 2 encrypted orders. They were acked for it, and counted as `undeliverable`.

**Found by** the search for [places that ack on a consumer's behalf](messages-were-acked-for-a-device-unsent.md).

**Cause.** A message was unpacked, mailed to the edge and written to the socket in one piece each, which cannot be done for a large one.

**Fix.** The topic's owner collects the chunks (`mqtt/src/owner/chunks.rs`) and decompresses 2 MiB in a turn (`message/src/unpacking.rs`). The payload goes to the edge, and from there to the socket, in slices.
A first chunk is let in for its whole message's memory: otherwise a fleet's halves would fill the budget, and wait for each other. An encrypted message comes as it is stored, with properties that say how to open it.
To hold it back was rejected, since one such message would block the queue for good.

What is still dropped and counted is over MQTT's own limit of 256 MiB, or malformed. An encrypted batch shows only its first key, so it is counted for devices that do not want that one.

**Cost.** The libraries of LZ4 and Snappy cannot pause, so a lane decompresses such a message in one turn, once for each device that wants it. Lanes have one more kind of note.

**Test.** The cases `devices/chunked-and-large` and `devices/encrypted`, and `mqtt/tests/devices/large.rs`.
