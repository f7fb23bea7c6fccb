# The level made a restored catalogue look newer than its copies

**Found by** the simulator, in 1 of 2,000 seeds, once it restored etcd in runs with schemas. No release had it. A message named a version of a schema that the store no longer had.

**Cause.** etcd was restored from before `cluster finalize`. The first storage node gave it the level back, and then compared the two catalogues by their newest writes. The level was now the store's newest, so no copy was reinstated, and confirmed changes were lost. A real node also asks whether etcd's history contradicts its copy, which hides the fault until etcd has compacted that history.

**Fix.** The level's two keys do not count when catalogues are compared.

**Test.** `the_level_that_a_restored_store_gets_back_does_not_make_its_catalogue_the_newer`.
