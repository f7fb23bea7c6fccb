# A restore, or the rebuild after it, gave a revoked right back

**Found by** reading, and shown by an independent test of the operator's tools.

**What happened.** A role that was revoked after the backup read again after the restore. One that was revoked after the restore read again after the rebuild.

**The cause.** Rights stayed as old as the backup until a rebuild. Where both histories had changed a namespace's rights, that took the earlier.

**The fix.** [The catalogue has one history](../one-catalogue.md). A broker that starts during a roll call serves nobody until it has read the rights afterwards.

**The test** is `metadata/rights-outlive-a-restore`.
