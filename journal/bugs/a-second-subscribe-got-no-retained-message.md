# A second `SUBSCRIBE` got no retained message

**Symptom.** A device that subscribed again before its ack of the retained message had left was not sent that message again.

**Found by** a model tester.

**Cause.** The topic owed it once however often it was asked for, and the first copy's ack paid that.

**Fix.** A retained message that is asked for while it is on offer is owed anew once it is acked. And what is in flight when a topic's run finishes is never taken for a later offer. That costs nothing. It is noted only in memory, so if the owner dies in between, one copy serves both.

**Test.** `a_retained_message_that_is_in_flight_comes_again_for_a_new_subscribe`.
