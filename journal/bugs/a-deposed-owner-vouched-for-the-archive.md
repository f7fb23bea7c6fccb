# A deposed owner's scrub vouched for the archive

**Found by** seed 42796000004489, at `88444210`. No release had it.

**How it showed.** A round of the scrub that was dated 4.6 s vouched for a pack that had last been read at 3.8 s. A restore would have printed that date, and left the pack unread.

**Cause.** The round was a deposed owner's. It could still reach the bucket, and by its records nothing had left the disks, so it read nothing and wrote a fresh date. It would have done so for as long as it did not hear of its successor, and could also write over that one's finding of damage.

The checker held a round only against its own writer's records, by which this one was right. It noticed only because the successor read the round in the same millisecond, and so seemed to have made it.

**A second way,** from reading. A generation is read back, and then leaves the disks by a write to etcd. While etcd was away, a round could begin and end between the two. It left that generation out, but vouched for it afterwards.

**Fix.** An owner sends a barrier before each round, and the round is dated by the sending. A successor has fenced the seats later than that, and reads each generation back before it lets it go. A round also reads the generation that is about to leave. A finding of damage is written again for as long as it stands.

**Rejected.** Asking etcd who owns the shard would stop the scrub during its outages. Writing down the last generation of each round would have a restore read up to 30 days of the archive.

**Cost.** An idle shard sends eight barriers in a round. A shard that can confirm nothing begins no round, which the scrub's age shows.

**Tests.** The simulator now holds each round against the records in etcd too, and plants `deposed-owner-scrubs` and `scrub-omits-what-is-leaving`. The finding's test is `a_finding_that_a_deposed_owner_has_written_over_is_saved_again`.
