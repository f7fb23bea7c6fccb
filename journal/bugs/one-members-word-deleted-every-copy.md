# One flipped bit in one etcd member deleted every copy

**Symptom.** One bit of a closed generation's key flipped in one member's database. The member stayed ready. Each storage node that
restarted and asked it deleted the generation, until no copy was left.

**Cause.** A member answers a linearizable read from its own database, and that has no checksums. A node took a missing record for a trim.
A changed value would have done as much harm: the node rewrites a file without the ledgers that the record does not list.

**Fix.** Three rules, each of which stands alone.

- A read of a generation is *in doubt* unless a second member returns the same bytes, and nothing is dropped or rewritten on such a read.
  It is also in doubt if the record has gone while the node's seat key is still there, which covers a store of one member.
- A trim is guarded by the contents of the record that it read, so a damaged record is not copied to the other members.
- A supervisor compares its member's hash with the others' at its start and every ten minutes. One that is outvoted twice in a row is set
  aside and rejoins.

**Cost.** Storage nodes read each generation's record twice. A node that reaches only one member of several deletes nothing until it reaches
another; if it was given one address, it finds the others by their advertised ones. Each member reads its whole database three times in ten minutes.

A store of one member, and the brokers' reads, [rely on checksums](a-damaged-record-was-believed.md).

**Rejected, by reasoning.** etcd's own check at the start stops a member that differs from *any* other, so a damaged member would stop the sound ones.

**Tests.** `a_read_that_no_second_member_confirms_is_in_doubt`, `a_record_that_has_gone_without_its_seat_key_is_in_doubt` and
`a_damaged_member_rejoins_and_its_reads_are_then_confirmed` in `crates/drivers/metadata/tests/etcd/members.rs`, and
`nothing_is_deleted_on_a_read_that_is_in_doubt` in `crates/core/storage-engine/tests/reconciler.rs`.
