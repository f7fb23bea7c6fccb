# A deleted feed's sources kept a deleted schema

**Symptom.** While etcd was down, a source admitted a schema that had been deleted, beside its incompatible successor.

**Found by** an independent test of the clients, at `c85e633d`. It came with [the admission of known schemas without etcd](a-schema-waits-for-etcd.md).

**Cause.** A deletion tells the owners of the topic's partitions. A deleted feed has none, but its sources still share its schemas.

**Fix.** For such a name, the deletion tells the owner of every topic that it covers.

**Test.** `feeds/deleted-feeds-schema-without-etcd`.
