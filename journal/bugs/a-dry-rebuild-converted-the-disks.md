# A dry run of a rebuild converted the disks

**Symptom.** A new build's `cluster rebuild-metadata`, without `--yes`, was run on a stopped cluster of `dafac1f`. That build then no longer started.

**Found by** an independent test of the operator's tools, at `e59ec510`.

**Cause.** The command starts its own program on each storage directory, and opening one converts it.

**Fix.** Without `--yes` it refuses if a directory is in an earlier format. The first fix compared the programs' paths, and another independent test replaced one in place.

**Test.** The case `operator/dry-rebuild-by-another-build`.
