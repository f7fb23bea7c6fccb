# Damage that had been mended kept its whole chunk

**Found by** an independent test of storage. 451d1bec has it too.

**How it showed.** One node's chunks were damaged, and two thirds of their messages were deleted. Repair ended, and `verify` passed. That node kept 12 MB where the others kept 6.5, also after a restart. Nothing was lost.

**Cause.** The damaged run stays live after repair has stored a good copy, so every rewrite of its chunk failed.

**Fix.** A rewrite reads the damaged entries from the node's other copies, and writes them into the new chunk. It gives up only if one has no intact copy, so damage still never becomes absence. A chunk that it has given up on is tried again whenever repair stores entries of one of its generations.

**Cost.** The mended entries are stored twice until their ledger is deleted.

**Tests.** `a_chunk_goes_once_all_its_damage_is_mended` and `compaction/mended-damage-pins-its-chunk`.
