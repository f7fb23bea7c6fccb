# A repair's scans passed its rate

**Found by** a model tester, who refilled a node with large messages.

**How it showed.** Under a limit of 8 MiB/s, messages of 4 MB came at 10 to 14 times that rate.

**Cause.** A scan was charged the size of its round. Its answer always has one whole run of entries, however large, and the excess was free.

**Fix.** The pace is charged what an answer has brought beyond its round.

**Test.** `an_entry_that_is_larger_than_its_round_counts_in_full`.
