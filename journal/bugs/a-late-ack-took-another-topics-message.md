# A late ack took another topic's message

**Symptom.** A worker that was slow to ack went from 40 trucks to 40 others, and 7 to 9 confirmed orders never came. The same befell the first job of a topic that had been deleted and made again. Nothing had failed.

**Found by** a model tester.

**Cause.** A delivery in flight was known by its link's index and its offset. The index passed to another topic, since the edge consulted a stale list of the links in use, or the link became another guest. A new message at the same offset was then taken for the one in flight, and the old one's `PUBACK` acked it.

**Fix.** A link's index, its number, its slot and its guest have types of their own. A delivery names its link by number and guest. Once either has changed, it only keeps its packet ID, and its ack goes to no topic. The edge itself releases such a delivery at QoS 2. The stale list is gone.

**Cost.** A delivery in flight takes 24 bytes more.

**Tests.** `a_late_ack_takes_no_message_of_the_next_topic_in_its_place` and `a_late_ack_takes_no_message_of_a_topic_that_was_made_again`.
