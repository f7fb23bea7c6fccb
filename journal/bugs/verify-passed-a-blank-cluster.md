# `cluster verify` passed a blank cluster

**Found by** a model tester.

**How it showed.** All members and one storage node came back on empty disks. Before any rebuild, `cluster verify` found no fault among no generations, and said that etcd could be rebuilt. Its success is the manual's permission to replace the disks that had the only copies.

**Cause.** It counted what etcd lists, and never asked whether that etcd is the cluster's.

**Fix.** `verify` fails for any store that a broker would refuse to serve, by the brokers' own rule. That includes one that is half rebuilt. Nor does `finalize` say of such a store that it is at the newest level.

**Cost.** None.

**Test.** `operator/verify-refuses-a-blank-cluster`.
