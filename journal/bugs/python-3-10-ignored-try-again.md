# Python 3.10 did not subscribe again when it was told to

**How it showed.** Release 3.10.0 of Python's client, against a scripted broker that answered its first subscribe with "try again", sent nothing more, and its `subscribe` timed out. A broker gives that
answer when a shard moves under the subscribe.

**Cause.** The client for C++ takes a consumer for connected as soon as it has sent its subscribe, and a refusal does not undo that. Brokers therefore close the consumer before they refuse it, but they did so only from
release 4.1. That habit is in 4.0.1 too, on which Python 3.10 is built.

**Fix.** The rule now begins at 4.0.1. With the close before the refusal, the same client subscribed again. It costs nothing.

**Test.** `only_a_client_that_needs_it_has_its_consumer_closed_before_it_is_told_to_try_again`.
