# Adding partitions dropped Python's confirmed messages

**Found by** an independent test of clients. Under Pulsar's deduplication, a named Python 3.13 producer that chose no IDs lost up to 135 confirmed sends when its topic grew, with no fault.

**Cause.** C++'s client routes to a new partition before that one's attach is answered. It numbers those messages from 0, and at the answer counts from 0 again. We believed that 3.4.1 had ended this, but that release mended only lazy producers.

**Fix.** A name's first producer on any partition but the first is taken to be counting again once it sends a 0. That is saved with its count, so a successor comes to the same result.
To spare every such attach, as for old releases, would have stored the first repeats of every application that chooses its IDs.

**Bugs of that fix**, from an independent test of it. Any 0 began a recount, so a replay of chosen IDs from 0 was stored twice; now only a 0 that follows another number does. And delayed messages of both counts overtook the batch that held the 0, and 1 to 4 were still lost.
They are now spared for 5 s from the producer's first sends.

**Cost.** On such a partition, a name's first producer that repeats a delayed message within those 5 s has it stored twice.

**Tests.** `python_loses_nothing_when_it_counts_twice_on_an_added_partition_and_chosen_ids_are_still_dropped`. With the stock client it is a race, a minute after the growth.
