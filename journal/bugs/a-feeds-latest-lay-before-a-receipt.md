# A feed's latest lay before an acknowledged message

**Found by** an independent test of the core, with no fault.

**How it showed.** Of 100 subscriptions at a feed's latest, each made after the receipt of a message of 2 MB, 37 got that message.

**Cause.** The receipt did not wait for the message's pointer, which can go in a later frame. The feed's end was read in between.

**Fix.** The receipt is sent when the pointer is confirmed. That is the next ticket, so the order of a producer's answers is as before. It also covers an operator's subscription or reset.

**Cost.** Where the two go in different frames, the receipt waits for the second.

**Test.** `a_message_is_in_its_feed_once_it_has_its_receipt`.
