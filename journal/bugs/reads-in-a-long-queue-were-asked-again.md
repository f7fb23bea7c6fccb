# Reads that waited in a long queue were asked again and again

**How it showed.** Two brokers shared 50,000 topics and 150,000 consumers, under more load than they could carry, and one was killed. In one run of three the survivor never caught up. For more than three minutes after the last
publish its lane was busy all the time, and mostly delivered under 1,500 messages a second, with 2.6 million to go. The other runs ended after 134 and 174 s, and lost nothing.

**Cause.** A read that had no answer for three seconds was asked of the next holder, and so on round, for ever, in case it had been lost. The lane's budget counts each read once, and lets some tens of thousands of small ones start.
Once the links needed more than three seconds to carry their answers, the repeats came faster than the links drained. The queues grew without bound, and held mostly reads that had been answered long before. In one sample the
storage nodes answered 10,200 reads of about 16 entries in three seconds, and the lane delivered 23,000 entries from storage. The rule was already in `e6206ed`.

The lane's own work sets how much its links carry, since it reads each once in a turn. Subscriptions that wait for the budget look again every 10 ms, which makes turns long and is all that a profile showed. That
is unchanged. It slows a catch-up, but costs less as subscriptions catch up.

**Fix.** A read is not asked again while it is known to be in a queue that moves, and no other holder would be much quicker. That is: its holder has answered within three seconds, and has not yet answered as many reads as
it had been asked with this one; and every other holder that may have the entry is answering too, and is at least half as far behind. A holder that falls silent, dies, denies the entry or loses its link is treated as before.
The order of reads, the budget and the pace of backlogs are untouched.

In the same scenario, with the budget full, the lane then delivered 147,000 entries from storage in three seconds. Two runs ended after 135 and 130 s, on a busier machine. The overload itself still keeps producers and consumers waiting for a minute and a half.

**Rejected.** Never to ask a node twice on one link is simpler, but a link that falls silent between two answers is found out only by a further request.

**Cost.** While all of its holders are seconds behind, a read can wait for one that is up to twice as far behind as the best. If it then moves on, it joins the end of another queue. No format changed.

**Test.** `reads_that_wait_in_long_queues_do_not_crowd_out_the_next_ones` keeps 200 reads in flight against holders that each answer 200 in 20 s. Without the fix, successive spans of 20 s complete 200, 91, 91, 50, 41 and 49.
`a_read_stays_in_a_long_queue_only_while_that_moves_and_holds_it` shows that a silent holder or a lost read still costs only three seconds.
`a_read_leaves_a_queue_that_moves_after_twice_the_delay_of_the_other_holders` and `a_read_that_later_ones_have_overtaken_is_hedged_although_every_holder_is_answering` bound the wait at a holder that is slow, or that answers out of order.
