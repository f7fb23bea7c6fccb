# A proxy hid the age of a call that its device had given up

**Symptom.** A paused HAProxy woke, and passed on 20 calls that trucks had long replaced. Ten sessions were wiped, and no truck had each scan stored once.

**Found by** the review of [the order of connections by age](an-old-connection-took-a-session-back.md).

**Cause.** The age counts from the proxy's own call. No header could carry the rest, since a paused proxy does not know it either.

**Fix.** The device's close is right behind its bytes, so those are read ahead (`mqtt/src/edge/connection/reading_ahead.rs`). A call that closes without a `DISCONNECT` before it has applied gets a session that nobody else has.
Its messages are still stored, unless its device would send them again. So a sensor may publish and hang up, and a script may subscribe or start clean and say goodbye, without waiting.

**Cost.** A device that sends packets behind its `CONNECT` is answered after 0.2 s, since HAProxy passes the close on a moment later.

**Test.** `a_call_that_a_proxy_passes_on_with_its_close_leaves_the_session_alone`, and the case `devices/paused-proxy`.

## What no broker can mend

If the close is lost too, or is behind over 512 KiB, the broker sees a new connection with a clean start that then stays silent. A device that has just been reset, and whose link then fails, sends the very same.
The first needs its queue and its packet IDs kept. The second needs them gone, or it gets old orders and its new messages pass for resends. So waiting for a sign of life before the wipe only moves the loss to the commoner fault.
It cannot happen while TLS passes through the proxy, since a device that has left finishes no handshake.

So it is a term of the promises that the last call wins. `the_call_that_reaches_a_broker_last_has_the_session_although_a_proxy_has_held_it_back` asserts it.

On a machine with a load of over 100, `devices/paused-proxy` failed for one truck of twenty in one of seven runs, and in one of six under release 0.1.0. That fits a close that comes too late, but it was not traced.
