# A quick return cancelled a will that the device had asked for

**Found by** an independent test of devices. Trucks left with reason 0x04, waited for the broker's close, and connected again. 14 of 60 wills were never published.

**The cause.** The broker closed the socket before the session's home knew of the end. The next `CONNECT` could get there first, and a connection that is replaced leaves no will.

**The fix.** After such a `DISCONNECT` the socket stays open until the home has saved the end, or for 30 s. A device that does not wait for the close may still replace its connection: two sockets have no order, and the `DISCONNECT` may be unread when the next `CONNECT` is accepted. The manual says so.

**The test** is the case `devices/asks-for-its-will-and-returns`.
