# The default budgets were too small for Harbormesh's clients on one lane

**Found by** [an independent attack](../hostile-tenant.md) on the budgets.

**Cause.** 129,000 producers and 150,000 consumers did not fit in the budget for attachments of a `standalone`. Once they did, the producers' names
alone were over their namespace's share, so a reconnection evicted 26,933 names and fingerprints, and four messages were stored twice.

**Fix.** The two budgets are 192 and 96 MiB, where they were 128 and 64.

**Test.** `one_lane_takes_all_of_a_large_networks_clients_and_remembers_its_producers_through_a_takeover`.
