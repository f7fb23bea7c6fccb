# One damaged byte in standalone's metadata made every message unreadable

**How it showed.** Three of 14 flipped bits in the file `metadata` kept `standalone` from starting. Nothing rebuilds the metadata from the messages.

**Cause.** There was one copy. Besides, redb verifies its checksums only after a crash unless it is asked to, so damage to a file that was closed in order could be believed.

**Fix.** Each change is synced to `metadata` and then to `metadata.copy`, which has the same format, before anyone hears of it. Each start verifies both. One that is damaged, or has a lower revision, is written afresh from the other,
and so is a copy that is missing or belongs to another store. So a directory of an earlier build gets its copy at the first start. A file of another version is still refused and left alone.
A missing `metadata` is no damage that a disk does, so the process stops and says how to put the copy in its place.

In a trial, 4,862 single bits were flipped in the header and the used pages of `metadata`, after a kill and after an orderly close. Every start had exactly the records that had been written.

**Cost.** Two syncs for each change of the metadata, which is not on the path of a publish or an ack, and twice the space. Both files are on one disk. A file from an earlier build that is damaged before its first start under this one has no copy yet, and is refused.
To go back to a backup, replace the whole directory, since the newer of the two files counts.
If the copy must be written afresh and the disk has no room for it, the process does not start until it has.

**What that fix got wrong.** The copy can be the wrong one: after an earlier build has run without it, or if an operator puts back only `metadata`. Its contents then replaced that file for good, and without a word
if the file was merely older. The shards stopped, as after any restore, but the file that matched their messages was gone. It now stays as `metadata.replaced`, and the log says so. To use it, give it back its name and delete the copy. A shard that has been opened under the wrong one then also needs `cluster accept-loss`, after which a trial had its messages again.

**Tests.** `the_file_that_the_copy_replaces_is_kept`, `standalone_starts_although_a_byte_of_its_metadata_is_damaged` and `the_newer_file_of_a_store_counts_and_the_copy_of_another_store_does_not`.
