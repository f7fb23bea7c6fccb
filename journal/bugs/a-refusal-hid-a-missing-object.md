# A store that refuses missing objects stopped uploads and restores

**Found by** an independent test of outside services.

**Cause.** Only a 404 counted as an absence.

**Fix.** After a 403, a listing of that very name decides.

**Test.** The case `backup/missing-objects-are-refused`.
