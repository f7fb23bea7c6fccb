# A compaction of uneven messages ate the reserve

**Found by** an independent test of [the fix that keeps the reserve](the-reserve-was-eaten.md).

**How it showed.** A topic had 800 values of 100 kB and 20,000 small updates of one key. Its first compaction filled the disks, and in one run of two nothing could be read or deleted afterwards.

**Cause.** The survey multiplied the survivors by the mean size, and so expected 3 MB for a table of 80.

**Fix.** It keeps the size of each key's newest message. A batch's size is shared out by the lengths of its keys and values.

**Cost.** A pass takes about 5 more bytes a key.

**Test.** `storage/uneven-table-too-large`.
