# Standalone was ready too early, and refused its first client

**Found by** one run of the tests in four. Go's first producer was told `ServiceNotReady` just after `/ready` had answered 200, and Go does not repeat a first attach.
With syncs of 60 ms that happened in ten starts of ten, also at `e6206ed`.

**Cause.** Every start of standalone begins a roll call, and no shard is claimed until it is over. The broker was ready as soon as it had a link to the storage node,
which had yet to sign.

**Fix.** Standalone's broker opens its ports once the roll call is over, or after five seconds if that is stuck. Then none of ten starts refused.

**Cost.** Standalone is ready a few syncs later. A cluster's broker is still ready during a roll call, and so is a standalone whose roll call takes over five seconds.
[Their first clients wait](first-client-was-refused.md).

**Test.** `once_it_is_ready_it_serves_its_first_client_although_its_disk_is_slow`.
