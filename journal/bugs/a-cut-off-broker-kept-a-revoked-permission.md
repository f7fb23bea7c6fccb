# A broker that was cut off from etcd kept a revoked permission

**Found by** a model tester, who read the manual's exception as a hole. It is mended.

**How it showed.** A revocation succeeded after half a second. A broker that could not reach etcd went on serving the role for as long as that lasted. It lost its shards, but a device's connection reaches other brokers' topics through it.

**Cause.** Brokers poll the grants, and the request only waited for two polls.

| Option | Verdict |
|---|---|
| Give up the grants whenever etcd is out of reach | No. Every outage of etcd would stop all who rely on a permission. |
| Put the grants under the limits' lease, which the storage nodes renew without etcd | Not built. That lease lapses for a moment at each change of seats, and each lapse would close a whole fleet's connections. |
| Let the request wait for the owners, as turning deduplication on does | **Chosen.** |

**Fix.** A change of permissions succeeds once every shard's owner has read it, or has been replaced. It waits up to 5 s for other brokers. A broker that serves no shard needs to hear every 5 s that its grants are current, from etcd or from a broker that serves one. Otherwise it turns away each subject that has a grant, with an error that clients retry. The first attempt lacked that second way, and would have shut every door of a broker without shards during an outage of etcd.

**What it costs.** A change of permissions waits for a takeover, and fails after 20 s if an uninformed broker keeps its shards. Until a cluster is finalized, the request waits as before.

**What it does not cover.** An operator who restores etcd and skips the storage nodes that know better gets the earlier permissions, as the earlier policies.

**Test.** `security/revocation-reaches-a-cut-off-broker`.
