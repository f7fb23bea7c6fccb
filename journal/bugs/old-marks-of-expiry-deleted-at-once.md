# Marks of expiry from before a restore deleted at once

**Symptom.** A topic was deleted, restored with `--at`, and deleted again over a day later. The first sweep removed 890 generations, so a point that was 16 s old could not be restored.

**Found by** an independent test of the operator's tools, at `c85e633d`.

**Cause.** A mark was taken back only when a sweep found its generation needed again. No sweep lists a folder that a volume spans, so the first deletion's marks counted for the second. So would any mark, if the second deletion came before the new site's first sweep.

**Fix.** A mark's name says how often the shard's numbers had skipped, which they do at each restore and each accepted loss. Only a mark of the present history counts. To list every folder would have cost more, and mended only the first case.

**Cost.** A restore puts off the deletion of what had expired by up to a day. So does the upgrade, once, in a cluster that has been restored. Earlier builds take the new names for data, and write marks of their own.

**Test.** `a_mark_from_before_a_restore_deletes_nothing`.
