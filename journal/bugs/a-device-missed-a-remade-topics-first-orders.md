# A device missed the first orders of a topic that was made again

**Found by** an independent test of the fixes. A device waited for its deleted topic, which was made and took an order. It missed that if it subscribed or reconnected before its connection's next try. So did one that a forced deletion had sent away.

**Cause.** Filters applied from the topic's start only if one connection had seen the topic missing and had then put them back by its timer.

**Fix.** The topic decides. Any filter of the home's copy that the guest lacks applies from the start (`Host::change`), and every change carries the filters that are still missing.
That is right only if nothing but a deletion takes a filter from the topic alone, so an `UNSUBSCRIBE` now reaches the home first.

**Cost.** One more note between lanes. A device that was away gets the new topic's earlier messages too. They have no subscription until it is back, so only the retention keeps them.

**Tests.** `a_device_that_waits_for_its_topic_gets_the_first_order_although_it_subscribes_just_then` and the three that follow it.
