# A deleted subscription kept a part of the budget for reads

**Found by** the random mix of requests to a compacted topic, once it also deleted subscriptions. The lane's total of bytes read differed from a recount.

**Cause.** Removing a subscription cancelled its reads of the log, but not those of a table, which a seek by time makes without any consumer.

**Fix.** It cancels all of them.

**Test.** `no_mix_of_requests_breaks_an_invariant_or_the_table`.
