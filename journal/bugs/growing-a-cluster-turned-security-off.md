# A second `cluster init` turned security off, and moved running nodes

**Found by** a model tester who grew a cluster as the command's own messages suggest.

**How it showed.** `cluster init --dir site --brokers 4` rewrote every node's file without `credentials`, `rack` and `bucket`. After the next restart a caller without a token read the invoices. One more storage node gave every broker other ports, and so changed the service URL.

**Cause.** Each run made all files from its own flags and their defaults, and counted names and ports up by role.

**Fix.** A second run only adds. A node keeps its name, host, ports, binary and file, with any edits by hand. A new node starts from the file of the first node of its role, and takes the next free name and ports. Only the flags that are given are laid over that, and the command names each key that it changes. It refuses `--insecure` for a secured cluster, and any flag that would make another cluster of it.

**Cost.** The command can no longer remove a setting, so that is done in the file. Its result depends on the directory too, so every machine needs the same runs, or a copy of the directory.

**Tests.** `growing_changes_no_node_and_new_ones_are_like_their_fellows` and `a_host_that_leaves_the_middle_renames_nobody`. Two tests expected a refusal when `--storage` was left out. They now expect that the nodes stay, and the refusal when a lower number is given.
