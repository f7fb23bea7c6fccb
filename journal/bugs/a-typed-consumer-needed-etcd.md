# A consumer with a schema read a wrong value while etcd was away

**Found by** a test of stock clients under faults. While etcd had no quorum, Python read a weight of 5 for a scan of 18,000 kg, with no error. Java threw, even after a mere election.

**Cause.** A consumer asks any broker for a version's schema when it first meets it, and a lane that had lost etcd refused that question at once. Python's client then decodes with its own schema, and Java's never asks again.

**Fix.** Every broker [mirrors all schemas](../schemas-without-etcd.md). A question that the mirror cannot answer goes to other brokers, and waits.

**Tests.** The cases `schemas/consumer-without-etcd` and `schemas/version-from-another-broker`, the tests in `metadata-core/src/catalogue/mirror/tests.rs` and `pulsar/tests/catalogue.rs`, and the planted bug `admit-before-mirrored`.
