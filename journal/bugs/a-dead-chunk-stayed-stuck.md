# A damaged chunk stayed on disk after all in it had died

**Symptom.** A storage node without any generation kept a chunk until its next start.

**Found by** the simulator, in seed 82382700008665 `--backups` at `1667d346`.

**Cause.** A rewrite that cannot read a live run marks its chunk as stuck, until more of it dies. Here the generation was dropped during the rewrite, and the mark came afterwards. We printed the chunk's live bytes: 995 before, and 0 at the mark.

**Fix.** The mark is set only if nothing has died meanwhile. The seed passes with that.

**Test.** `a_chunk_goes_if_its_damage_dies_during_the_rewrite_that_finds_it`.
