# An etcd that went backwards without a cold start had no roll call

**Symptom.** In a script, two messages were confirmed under one ID, on the same three running nodes.

**Found by** an independent review of the roll call, before any release. The majority of watermarks had caught this case, and its test
was deleted with it.

**Cause.** The roll call assumes that only a stopped etcd can go backwards. A virtual machine that is resumed from a snapshot of its memory
breaks that. The running nodes noticed and exited, but a restarted broker could take a shard over before they had come back and stopped it.

**Fix.** A process that sees etcd go backwards begins a roll call before it exits. And a seat's answer to a fence names its watermark again.
If that is later than etcd knows, the takeover stops the shard, as it used to. Neither asks any node extra.

**What is left.** If the lost generation was on other seats, and a broker that never saw it is quicker than every process that did, that
broker serves the shortened history until those nodes stop the shard.

**Tests.** `metadata_that_has_gone_backwards_without_a_cold_start_is_left_unclosed` in `crates/core/ledger/tests/owner/recovery.rs`, and
`metadata_that_has_gone_backwards_takes_no_swap_and_gets_a_roll_call` in `crates/drivers/metadata/tests/etcd/client.rs`.
