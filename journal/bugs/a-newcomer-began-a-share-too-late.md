# A share missed a new topic's first messages, if a new member came before an old one

**Found by** an independent test of devices. The topic was deleted and made again while the share's member was away, and no member got any of 20 orders.

**Cause.** The newcomer made the share's subscription at the end, and a filter that was put back moved none that existed.

**Fix.** The topic saves where a share has begun. The first filter that is put back gives it the earlier entries, and keeps its acks of the later ones (`reach_back` in `topics/src/operations/device_subscriptions.rs`).

**Cost.** A record for each new share. At that return the subscription is made anew, so its counts of drops begin again, and what its members have not acked comes again.

**Test.** `a_share_gets_its_new_topic_s_first_orders_although_a_newcomer_has_begun_it`.
