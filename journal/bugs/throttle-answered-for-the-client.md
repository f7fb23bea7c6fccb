# The throttle answered a ping for its client, and resends were stored twice

**Symptom.** A Go or C++ producer that was throttled in mid-resend, for 100 to 500 ms, had the first part of its resends stored again.
A takeover at peak is just when both happen.

**Found by** reading, and then a script. The simulator has its own driver, which never made such an answer up.

**Cause.** Two good ideas met. Doubtful resends wait until their client answers a ping, which shows that it has no more to resend.
And the driver, while it leaves a client's socket unread, fed the lane a made-up `Pong` so that the client was not dropped as silent.

**Fix.** The driver now says what it means, `Input::ClientThrottled`. That keeps the session alive and gives the ping more time,
but does not answer it.

**Test.** `a_client_that_is_throttled_in_mid_resend_has_nothing_stored_twice`.
