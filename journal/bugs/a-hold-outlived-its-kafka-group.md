# A hold outlived its Kafka group

**Found by** the simulator, in 2 of 100 seeds, as soon as it compared each hold with its group's records.

**How it showed.** A subscription `kafka:GROUP` held a partition for good, although that group had no record of it. No deletion of the group could end it.

**Cause.** A first commit asks for its hold while the record of that is still on its way to the disks, and the home died in between. Any letter that arrived after its group's deletion did the same, since the owner forgets the serial together with the subscription.

**Fix.** A hold that a letter makes, or tightens, *awaits* its home's word, and so does a growth's copy. At each look, housekeeping reminds the home of every such hold. The home then [derives it](a-kafka-groups-holds-did-not-follow-its-records.md) as it does any other, and ends one that has no record.

**What was not chosen.** A first commit could wait for its record before it asks. That costs a sync, and does nothing about late letters.

**What it costs.** There is one more kind of letter. Such a hold lasts until the next look.

**Test.** `a_hold_that_a_late_letter_has_made_ends_unless_its_group_uses_the_topic`.
