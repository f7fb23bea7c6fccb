# Restarts used up a full node's reserve

**Symptom.** On three full disks, each restart took 103 MB of the reserve. After the second rolling restart nothing could be read, and
retention could free nothing, since a trim needs a write.

**Cause.** A start put the whole journal back into the buffers, and so into the files once more. An idle node never recycles its journal.

**Fix.** Replay leaves out each entry that it can read from its generation's file, after syncing that. It does not go by the index alone,
because the journal's copy may be the only intact one.

**Cost.** A start reads what it used to write, and syncs each file that the journal names.

**Tests.** `restarts_do_not_store_the_journal_again` and `a_start_keeps_the_journals_copy_of_an_entry_that_is_damaged_in_its_file` in
`crates/core/storage-engine/tests/node/full.rs`.
