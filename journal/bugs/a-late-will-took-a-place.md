# A late will took one of its device's places

**Symptom.** A desk came back while its will was still on its way, and was then disconnected at its 64th topic.

**Found by** a model tester.

**Cause.** The home added the will's topic to the session's list after the connection had been given that list. The edge counted 63 places, and the home 64.

**Fix.** While a session has a connection, only that adds to the list.

**Cost.** Unless the session uses that topic or leaves another will there, the topic keeps the will's guest, of about 400 bytes, after the session has ended.

**Test.** `a_will_that_is_stored_after_its_device_has_returned_takes_none_of_its_places`.
