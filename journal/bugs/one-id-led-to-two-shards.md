# One id led to two shards

**How it showed.** A client repeated an attach, which then waited for the catalogue. It ended the first attachment, and used the same id for its own
topic in another shard of that lane. With rights to its own namespace alone, it could then skip another tenant's backlog, publish into that tenant's
topic, or abort the broker.

**Cause.** Ending the first attachment dropped the id's route, although an attach still waited under it. When that attach went through, its handle was
put into the route to the second shard. A handle names its topic by a number within its shard, and there the number was a stranger's.

**Fix.** A handle leads only to its own attachment. An attach that waits keeps its route, so the id is refused for any other shard. Should that ever
fail, a route takes no handle of another shard, and the topics take no handle of another address. The lane's invariants now demand a route for every
attach that waits.

**Cost.** One comparison for each request, and an index of the addresses at which attaches wait.

**Test.** `an_id_that_is_used_in_two_shards_reaches_no_other_tenant`, and the random sessions of two tenants beside it in the crate `fuzz`.
