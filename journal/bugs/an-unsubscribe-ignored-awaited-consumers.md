# An unsubscribe ignored the consumers that a takeover had cut off

**Found by** reading. A storm had also once shown a deleted subscription that came back, which this explains, though that run was not kept.

**How it showed.** Two consumers share a subscription, and their topic moves. The first one that is back unsubscribes, without force, and succeeds.
The second then makes the subscription anew, and has lost its backlog.

**Cause.** `detach::unsubscribe` counted only the consumers that were attached. An operator's deletion already waited for the others (`expected_clients.rs`).

**Fix.** It refuses with `ConsumerBusy` while any consumer is awaited, unless that is the caller, whom its own seek has sent away.

**Cost.** If a consumer dies with its broker, the others cannot unsubscribe without force for two minutes.

**Test.** `a_consumer_does_not_delete_a_subscription_whose_other_consumers_are_awaited`.
