# A burst overran the reserve, and retention could not free the disks

**Symptom.** A producer sent as fast as it could until all three storage nodes were full. The operator then shortened the
retention, as the alert advises, and nothing happened. Readers could not attach either. Nothing was lost.

**What found it.** The first run of `retention_frees_full_disks_with_no_restart` in `tests/`, which is also the regression
test. The earlier test of full disks filled them slowly.

**Cause.** A broker turns producers away once the nodes live on their reserve
([why](full-cluster-locks-out-consumers.md)). But by then each lane may have 32 MiB on its way, and only half of the reserve,
128 MiB, takes appends. A few busy lanes overrun that. The first message that no seat takes then holds up the state ledger,
and a trim must be recorded there before anything is deleted.

**Fix.** What the lanes may have unconfirmed shrinks with the cluster's free space: together at most a thirty-second of it.
With 3 lanes that begins to bind at 3 GiB of room. Taking the stuck messages back out of the log was rejected by reasoning:
some seat may have them, so only a recovery can drop them, and a recovery needs room too.
