# A partition's end went back before a commit that had been shown

**Found by** a model tester's checker of fetches and searches under faults, in 3 of 2,621 answers of one run.

**How it showed.** Kafka's clients were told an end that lay up to 19 offsets before a record which they had fetched earlier.

**Cause.** A topic shows a transaction's messages as soon as its coordinator has saved the commit, and saves that itself a little later. A successor that lacks the record takes the transaction for open until the coordinator has answered, and the end lies before open transactions. This was read in the code, and then shown on the rig.

**Fix.** The end is not told while the topic has a transaction of which this owner has yet to hear. The client gets an error at which it asks again.

**Cost.** After a takeover, that question waits for the coordinators of the topic's undecided transactions.

**Test.** `the_end_stays_beyond_a_commit_that_was_shown_just_before_a_takeover`.
