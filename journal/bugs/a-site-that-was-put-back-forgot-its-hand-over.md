# A site that was put back forgot its hand-over

**Symptom.** A handed-over site's disks were put back from a backup, and a broker started while the bucket paused for 6 s. The site served on, and wrote newer points of its older history. A restore said that nothing was lost, and had 1 of 21 messages.

**Found by** an independent test of the operator's tools, at `c85e633d`.

**Cause.** A broker looked for the hand-over's marker only in its first 3 s. A restore took the newest point, and any after the marker's time for whole.

**Fix.** Brokers keep looking for both markers, which costs one more request in two seconds. After a cold start they write no point and delete nothing if the marker is there. Without `--at`, a restore takes the point that the marker names, and a later one is whole only if it was sealed.

Such a site still served until it reached the bucket. Now a storage node notes in etcd if it comes to a cold start in [a directory of another birth](a-copy-swept-while-the-original-was-stopped.md). A rebuild notes the same, which an independent test found missing. Brokers then serve nobody until one of them has found the cluster's own bucket, and neither marker in it. Running brokers look too, so that the note does not linger.
**Cost:** a cluster that has been moved or put back does not start while its bucket is down. If the bucket is lost, the log names the object and the number by which it is known.

**What is left cannot be closed.** An image of the file systems, taken before the hand-over, has just what the site would have had after a power cut at that moment. While the bucket is silent, the two get the same answers from everything that they can ask.
So either both serve, or every cluster stays down after a power cut until its bucket is back, against the promise that publishing goes on. This is a term of the promises, which the case `backup/image-serves-until-it-reaches-its-bucket` asserts. Copies that were taken under a build which noted no births count as images.

**Tests.** `no_point_of_a_site_that_was_put_back_passes_for_its_hand_over`, and the cases `backup/put-back-site-sees-its-hand-over`, `backup/copied-site-waits-for-its-bucket` and `backup/moved-site-needs-its-bucket-only-once`.
