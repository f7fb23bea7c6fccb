# A token made a rebuild stop a healthy cluster

**Symptom.** With `LEDGERLINE_TOKEN` set, `cluster verify --dir` failed on a secured cluster. `cluster rebuild-metadata --yes` missed its guard, stopped every node, and then failed.

**Found by** an independent test of the operator's tools, at `e59ec510`.

**Cause.** A token made every command take the client's folder. etcd hung up on that, and was taken for lost.

**Fix.** Only the brokers' clients prefer that folder. A rebuild refuses credentials without a node's certificate before it does anything.

**Test.** The case `security/token-stops-no-cluster`.
