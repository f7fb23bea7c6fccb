# One damaged byte stopped standalone for good

**How it showed.** One byte of one message was damaged in the journal. All 16 topics stopped, and the log named `cluster accept-loss`, which failed for want of a manifest.

**Cause.** With one copy of everything, any damage is a loss, and a shard rightly waits for an operator's consent. But the command spoke only to etcd, and standalone's
metadata is in a file that its own process has locked.

**Fix.** Given standalone's directory, the command has that process carry it out, and prints the answer (`ledgerline/src/maintenance/embedded.rs`). They meet at an abstract
Unix socket, which takes requests only from root and from the owner of the data. So the listing, the consent and the messages are those of a cluster.

**Rejected, by reasoning.** A flag of `standalone` would stay in a unit file, and excuse every later loss. The HTTP port may be open to anyone. A socket in the directory
would need room on the disk, and would trip programs that copy the directory.

**Cost.** A thread. The command must run in standalone's network namespace, as with `docker exec`.

**What was left.** In a trial, one flipped bit in any of the storage node's files was survived every time. But three of 14 in the file `metadata` were not, so that file [now has a second copy](standalones-metadata-had-one-copy.md).

**Tests.** `after_a_damaged_byte_it_goes_on_once_an_operator_accepts_the_loss` in `tests/scenarios/standalone.rs`, and `operator/standalone-damage`.
