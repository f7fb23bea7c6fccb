# etcd's release: build 3.6, keep several side by side, and move only when told

**Verdict.** `scripts/provide` builds etcd 3.5 and 3.6 from their Go modules. A member chooses among the releases that are installed, stays with its data's, and steps up only under `--upgrade`.
Members defragment themselves in turn. **This stands.**

**The problem.** The only tested release was Debian's 3.4.23. It is out of support, and predates the fix for a slow watch that loses events at a compaction, which our watch could not notice.
etcd can skip no release, so data of 3.4 needs 3.5 on its way to 3.6. And nothing gave back the room of deleted records, so `MetadataLarge` could not be cleared.

## Where it comes from

| Option | Verdict |
|---|---|
| Debian's package | 3.4 or 3.5, by the distribution's age. |
| conda-forge | It needs a package manager that users do not have. |
| The release archives | One more host to reach and to trust. |
| **The Go module** | Go is needed for the tests already, and `tools/etcd` pins every dependency by hash. On a busy machine with an empty cache 3.5 took 41 s and 3.6 another 17 s; with a warm cache both took 3 s. |

3.6 is the default and not 3.7, because each further release is one more program to build and one more step for old data. Releases after 3.7 are refused, since the supervisor writes to etcd's log.

## Which one runs

- **Always the newest** would make installing a file irreversible, and would fail on data that is two releases behind.
- **Export and import**, in place of two steps, would need no 3.5. But it changes every revision, which storage nodes remember.
- **The data's own**, unless told. A member on an empty directory takes the others' release, which their reports name.

The database says which release the cluster has reached only some time after its log does. A member that was killed in between would go back to the earlier program, which exits on that log, and the
supervisor would blame the disk. So the release is noted in the directory before it first runs there.

## Defragmenting

A member does it when two thirds of its database, and at least 8 MiB, are unused. Half would not do: under steady writes each compaction frees up to half, which the next minute fills again. It waits for its turn
by the clock, for all the others to be serving, and for room on the disk. The alert now watches the bytes in use.

**A wrong guess.** The first test watched the file's length, and failed although the members had defragmented. etcd grows its file in steps of 16 MiB, so the test now reads the size that etcd reports.
