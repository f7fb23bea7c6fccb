# An earlier build's session lost its filters with its subscription and its topic

**Found by** an independent test of the fixes. The subscription was deleted under `451d1bec`, and the topic after the upgrade. The device was told that its session was present, and got nothing.

**Cause.** A topic leaves out the filters without a subscription, so that an edge puts that back. It answered the home's question for [a copy](a-session-outlives-its-topic.md) in the same way. And a device that connected before that question ended the asking.

**Fix.** The home is told all filters, and takes no connection to such a session before it has its copies.

**Cost.** That connection waits 100 ms, once.

**Test.** `a_session_of_an_earlier_build_s_keeps_its_filters_although_its_subscription_was_deleted`.
