# A client with a schema cannot attach without etcd

**Found by** an independent test of the core. With two of etcd's members down and one reset of the clients' connections, a topic of bytes carried on, and one with a string schema carried nothing until etcd was back.

**Cause.** `release` in `lane/src/attaching.rs` holds every attach that brings a schema until the catalogue has answered. A lane remembers nothing between questions, so that a deleted schema admits nobody.

**Fix.** An owner remembers the last 16 schemas that each topic has admitted (`lane/src/shards/admitted.rs`), and goes by them only while it does not follow etcd. A deletion's hold or a refusal makes it forget.
So does the deletion of its schemas: without that, an independent test had a deleted one admitted beside its incompatible successor. A schema that this owner has never admitted waits, as a new topic does.

**Cost.** A hash of the schema at each attach, and about 80 bytes for each topic that has one. The format `metadata` has the new mark `Aside::Deleted`, and `node-api` a new verb.

**Tests.** The cases `feeds/schema-without-etcd` and `feeds/deleted-schema-without-etcd`.

`feeds/seventeenth-schema-without-etcd` is expected to fail.
