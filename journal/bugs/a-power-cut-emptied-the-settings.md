# A power cut emptied a new cluster's settings

**Found by** an independent test of power cuts, on a real ext4. Every `config.toml` was empty, and `cluster init` advised deleting the cluster with its 100 messages.

**Cause.** `init` synced none of those files. Six places each had their own way of writing a file, and three left out the sync of its folder.

**Fix.** The crate `durable` writes, renames and removes for all of them, and syncs every folder on the way. `init` takes an empty file for none.

**Test.** The case `power/init-syncs-the-settings`.
