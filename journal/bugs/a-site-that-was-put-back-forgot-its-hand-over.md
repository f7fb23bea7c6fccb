# A site that was put back forgot its hand-over

**Symptom.** A handed-over site's disks were put back from a backup, and a broker started while the bucket paused for 6 s. The site served on, and wrote newer points of its older history. A restore said that nothing was lost, and had 1 of 21 messages.

**Found by** an independent test of the operator's tools, at `c85e633d`.

**Cause.** A broker looked for the hand-over's marker only in its first 3 s. A restore took the newest point, and any after the marker's time for whole.

**Fix.** Brokers keep looking for both markers, which costs one more request in two seconds. After a cold start they write no point and delete nothing if the marker is there. Without `--at`, a restore takes the point that the marker names, and a later one is whole only if it was sealed.

As with a promotion, such a site serves until it reaches the bucket. Nothing else could tell it, and a sound cluster must start while its bucket is down.

**Tests.** `no_point_of_a_site_that_was_put_back_passes_for_its_hand_over`, and the case `backup/put-back-site-sees-its-hand-over`.
