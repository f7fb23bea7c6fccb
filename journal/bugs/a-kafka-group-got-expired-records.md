# A Kafka group got expired records

**Found by** [an independent test](../promise-check-runs.md#what-groups-hold-and-meet).

**How it showed.** A record passed its time to live, and was counted as expired for the group's subscription. The group was still sent it.

**Cause.** A fetch is served by a reader, and a time to live spares readers.

**Fix.** A fetch does not say which group it is for, so the time to live now applies to every reader that goes by indices. The price is that Kafka's clients cannot replay expired records that the retention still keeps. Raising the group's offset instead would have changed a confirmed commit, and missed a member that is running.

**Test.** The case `kafka/a-group-gets-nothing-expired`.
