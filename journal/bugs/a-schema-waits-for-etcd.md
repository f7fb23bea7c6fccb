# A client with a schema cannot attach without etcd

**Found by** an independent test of the core. With two of etcd's members down and one reset of the clients' connections, a topic of bytes carried on, and one with a string schema carried nothing until etcd was back. **It is open.**

**Cause.** `release` in `lane/src/attaching.rs` holds every attach that brings a schema until the catalogue has answered. A lane remembers nothing between questions, so that a deleted schema admits nobody.

**Left to try.** Let each topic remember the digests and versions that it has admitted, charged to its namespace, and use them only while etcd does not answer.

**Test.** The case `feeds/schema-without-etcd`.
