# The disks let go of the only good copy

**Found by** an independent test of the bucket. One bit of a pack flipped, and 1 of 24 messages was read.

**Cause.** The last look before a generation leaves the disks compared only sizes.

**Fix.** It reads every byte, and uploads again what is damaged. An index is read back before its sources go. **Cost:** each archived byte is downloaded once.

**Test.** The case `backup/disks-keep-the-only-good-copy`, and `the_last_look_reads_every_byte_and_a_new_upload_replaces_what_is_damaged`.
