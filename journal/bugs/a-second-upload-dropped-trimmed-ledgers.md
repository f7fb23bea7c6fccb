# A second upload dropped what restore points needed

**Found by** the simulator, in one seed of 400 with `--backups`, once the last look read bytes.

**Cause.** A generation that failed its last look was uploaded from its record as it was then, and the new head replaced the old. Ledgers that had been trimmed meanwhile were in no head any more, although earlier restore points list them.

**Fix.** The new head goes on listing the old packs that have such ledgers, after its own. Of two packs with one entry, the first counts. An earlier build may fail to read such a generation, but reads nothing wrong.

**Test.** `a_second_upload_keeps_the_ledgers_that_have_been_trimmed_since_the_first`.
