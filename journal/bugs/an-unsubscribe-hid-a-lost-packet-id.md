# An old packet ID hid an order, if the device had dropped its filters around a deletion

**Found by** an independent test of devices. The device held an ID when its topic was deleted, unsubscribed, and later subscribed again. It took the first new order for a repeat.

**Cause.** A deletion showed only by the filters that had to be put back.

**Fix.** A topic keeps a guest that has ever subscribed, and the home tells each connection where its session has. If the two disagree, the topic has been deleted, and [the IDs are released](lost-ids-were-released-only-once.md).

**Cost.** Such a guest stays until its session ends. The home's answer to a connection has changed, so brokers are upgraded together.

**Tests.** `an_id_is_released_although_its_filter_was_dropped_before_the_deletion`. `a_device_that_has_long_had_no_filter_is_sent_no_release` holds the other side.
