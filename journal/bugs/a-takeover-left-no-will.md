# A takeover left no will

**Symptom.** A second connection took a client ID, and the first one's will never came. Both versions of MQTT require it, unless the will has a delay and the session is resumed.

**Cause.** The home overwrote the session's terms. That was deliberate: a device that says goodbye and connects again at once may reach its home before the goodbye does, and must not be reported lost.

**Fix.** The home first tells the replaced connection, which answers with how it has ended (`make_way` in `mqtt/src/home/wills.rs`). The will is then stored before the new connection is let in, as after any other end.
If that connection's broker has died, or does not answer for two seconds, the connection has ended without a goodbye as far as anybody can know, and its will is published.

**Cost.** A takeover with a will takes two more rounds of the edge's questions, which come 100 ms apart. A device whose broker has died now leaves its will even if it returns at once, as the standard says. A delay on the will avoids that.

**Tests.** `mqtt/tests/devices/wills.rs` and the case `terms/replaced-connection-leaves-its-will`. The simulator demands the will of every connection that ends without a goodbye, before any later connection's message, and catches the planted bug `takeover-cancels-will`.
