# Damage that has been mended keeps its whole chunk

**This is open.** An independent test of storage found it. 451d1bec has it too.

**How it shows.** One node's chunks are damaged, and two thirds of their messages are deleted. Repair ends, and `verify` passes. That node keeps 12 MB where the others keep 6.5, also after a restart. It was watched for two minutes. Nothing is lost.

**Cause.** By the code, the damaged run stays live after repair has stored a good copy, so `gather` in `rewrite.rs` fails at every try. The chunk stays until that ledger is deleted.

**Nothing has been tried.** A rewrite could leave out a damaged run whose entries the node holds intact elsewhere.

**Test.** `compaction/mended-damage-pins-its-chunk` is expected to fail. It passes without the damage.
