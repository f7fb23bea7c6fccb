# Delayed messages ended Python's recount too soon

**Found by** an independent check of a record of clients under kills, which lacked 59 of 384,960 confirmed messages. With a batching delay of 300 ms, one restart of a broker lost 1,443 of 15,000.

**Cause.** Under Pulsar's deduplication, a recount was over once a send that followed a pong had had its receipt read, since that send would have flushed any older batch. A delayed message flushes nothing.
The old batch then came with its high ID, which closed every gap below it, and the recounted messages were dropped as repeats.

**First fix.** During a recount, only a send that was not delayed counted as that flush, for 5 s by the client's clock. Without that bound a producer of nothing but delayed messages had every repeat stored.
With it, a batch that stayed open for seven seconds still cost 120 of 571 messages.

**Fix.** A delayed message that follows a pong ends the recount, and its publish time is saved. A batch has the time of its first message, so one that is no younger may be from before the recount. It is stored, and its IDs count for nothing.

**What is left.** A repeat is stored until the producer has shown that it has read a receipt, since a recount sends the same frames. On a partition that is added while its client sends, a delayed message was dropped if it was
the first to overtake a batch that had been open for over 5 s. That now also takes the content of the stored message with its number (`python_s_first_batch_on_an_added_partition_may_stay_open_for_any_time`).
At first it took the time of delivery too, and an independent test showed a repeat with `deliver_after` stored on any partition but the first. A recounted message with that content sends the very same frame, so that rule still lost one of two twins.
The 5 s and the comparison of contents are now deleted: until a pong has come, every such message is stored (`python_s_recount_on_an_added_partition_keeps_two_delayed_messages_with_one_content`).

**Tests.** `python_s_batch_from_before_a_recount_may_stay_open_for_any_time` and its neighbours, and the case `producers/python-counts-again-behind-a-long-batch`.
