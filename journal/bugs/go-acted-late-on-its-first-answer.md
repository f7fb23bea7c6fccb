# Go's consumer acted late on its first answer, and dropped a message

**This bug is open, and no fix has been tried.**

**How it showed.** In one check of the promises, on an overloaded machine, a Failover consumer of Go's was given entry 19 without entry 18 after a planned move. It acked one by one, so
entry 18 went to another consumer 11 s later. A cumulative ack would have lost it.

**Cause.** The owner [makes a returning consumer subscribe twice](go-subscribed-twice.md), and answers both with success. For each success, the client tells its dispatcher from a new goroutine.
The dispatcher then drops the entry in its hand, and grants a whole queue of permits. The owner counts on the first grant coming before the second answer. Here it came 65 ms after that,
and 203 ms after its own answer. The owner took it for the second and delivered. The second grant came 100 ms later, and the entry in hand was gone.

**What to try.** After a forced subscribe, deliver only once both grants have come. That needs a way out for a client whose first grant never comes.

**Test.** `known_issue_gos_consumer_is_sent_nothing_until_it_has_acted_on_both_answers`.
