# A rebuild forgot a hand-over, and which bucket was the cluster's

**Found by** an independent test of the bucket.

**What happened.** A handed-over site confirmed 20 publishes after its etcd was rebuilt, and the restore lacked them. A broker with a wrong bucket uploaded to it, and the right one was refused from then on.

**The cause.** Neither key was copied to the storage nodes. The test that listed the uncopied keys gave no reasons.

**The fix.** Both are kept as the catalogue is, through a restore of etcd too. Each key that is not copied must now be declared disposable, with its reason.

**The test** is `every_key_is_copied_or_declared_disposable`, with `a_rebuilt_store_knows_its_site_and_its_bucket`.
