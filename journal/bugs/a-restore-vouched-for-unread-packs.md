# A restore vouched for packs that it had not read

**Found by** reading. With one bit flipped in a pack of 600 KB, a hand-over went ahead, and a restore succeeded.

**Cause.** To be quick, both asked only for the size of a pack of over 256 KiB.

**Fix.** Both read every pack, with at most 128 MiB under way. `cluster verify --bucket` leaves out of its look at the newest point what it reads anyway.

**Cost.** A restore takes as long as a download of the archive, unless it is given `--even-if-data-is-lost`, and it then vouches for nothing. A hand-over reads while clients are still served.

**Test.** The case `backup/large-pack-is-read`.
