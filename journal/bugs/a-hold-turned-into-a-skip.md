# A backlog limit that held producers came back as one that evicts

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `--backlog 1MB --hold`, `--backlog none` and `--backlog 1MB`, 50 of 60 unacked messages were dropped.

**Cause.** The command reset the policy whenever no limit was in force.

**Fix.** Only `--skip` goes back to skipping, as the help says.

**Test.** `the_commands_keep_what_they_are_not_told_to_change`.
