# Kafka's admin could not repeat a growth

**Found by** a model tester, by reading.

**How it showed.** A growth that failed after it had listed its partitions is finished by its repeat. CreatePartitions refused that repeat at once, because the topic had so many partitions already, and left the growth unfinished.

**Cause.** The call compared the numbers itself, and asked the admin API only for a higher one.

**Fix.** It asks the API for an equal number too, and then refuses as Kafka does.

**What it costs.** Such a refusal takes longer.

**Test.** `a_repeated_growth_is_finished_before_it_is_refused`.
