# Why etcd will not start, and in which term it does

**Verdict.** A member's data is set aside only after an experiment has convicted it, and every cold start leaps to a Raft term that follows the clock. **This stands.**
Repeat with `cargo test -p metadata --test etcd starts`.

## Whose fault a failed start is

Any error exit of a starting etcd was taken for an old disk. With `ETCD_NAME` in its environment, or a release that lacks one of our flags, a healthy member
moved its data aside, left the cluster, and could not come back.

| Option | Outcome |
|---|---|
| Convict by etcd's words, such as `tocommit is out of range` | Not built. bbolt, Raft and the log fail in dozens of ways, which differ by release. A member with an unlisted one would wait for an operator. |
| List the innocent causes | Not built alone. The next unknown cause would again cost a vote. |
| **Fail on the data, run on an empty directory with the same settings, fail on the data again** | Chosen. It needs no knowledge of the cause, and costs about a second. |

The trial listens on ports that nobody knows, because a broker that reached an empty etcd would take it for a restore. So the real ports are checked apart. So are two things that
an empty directory does not meet: files that belong to another user, and a shortage of memory, files or room that etcd reports. Its words can only acquit.

While the cause is not the data, the member tries again every 10 s and names the cause at `/ready`. It tells the others that its disk does not count, so that they can start without it.

The release is compared with the data before each start. Only etcd's database records it for data that already exists, so `database.rs` reads that one key from bbolt's file.
A file of our own would have missed the very first upgrade.

## The term

A store answers only in a term that has been vouched for. A leader that was frozen could wake beside a restored follower, in that very term. So could a store whose log
was older than its database, or was made anew from a snapshot.

| Option | Outcome |
|---|---|
| Add a constant | Not built. A log that is made anew starts at 1, and so lands on the same term at each restore. |
| Add a random number | Not built. The members would start in three terms, and the late one would unseat the leader. |
| **100,000 times the seconds since 1970, or the next multiple of that if it is more** | Chosen. Members that start within one second agree, and a wrong clock leaves the constant step. |

A member that joins a running store keeps its term. A log with damage in its middle is left as it is: to append there would cut off the records behind it, and
etcd would no longer refuse it.
