# Lookups were redirected in a circle

**Symptom.** Two brokers of three lost etcd, and one of them lost storage too. The third took its shards, but the lookups of a tenth of the topics went back and forth
between the first two until the client gave up.

**Cause.** A lane without etcd redirects to the owner that it last knew. An owner that cannot serve redirects to its first successor, which may be that very lane.

**Fix.** Clients repeat a redirect's `authoritative` flag in their next lookup, and it now means that the records have been followed to their end. From there each stale lane
redirects only to the next broker in the shard's order of succession, which is a hash and so is the same everywhere. The first broker that serves the shard or follows etcd answers.
The last one, or the eighth, holds the lookup as during a takeover. Two lanes can also name each other if the answer to a claim was lost with etcd, so a lane that has
sent a claim sets the flag too (`lane/src/lookups.rs`).

**Cost.** When no broker knows an owner, the client is refused after up to 20 s, where it used to fail at once. A dead broker on the way still fails that attempt.

**Test.** `pulsar/tests/lookups.rs` tries every order of succession, and the case is `hangs/lookup-circle`.
