# Changes that outran the disks kept a snapshot from ending

**Found by** the simulator, at `451d1bec`. No attach was answered. These seeds allow one or two entries of 19 to 54 bytes for each round trip, where the default is 8 MiB. No real cluster has shown it.

| Seed | Lacks | KB of records before successive slices | Actions waiting | With the default window |
|---|---|---|--:|---|
| 7710005002831 `--devices` | A subscription | 2, 4, 10, 27, 49, 82, 130 | 16,181 | Passes in 23 s |
| 7710005000256 `--devices` | A receipt | 2, 3, 6, 14, 31, 65, 145 | 12,971 | 25 s |
| 99687800003485 | A producer | 4, 5, 10, 23, 29, 59, 103 | 13,161 | 13 s |
| 7710001003309 | A producer | 5, 15, 48, 99, 53, 37, 51 | 42,179 | 45 s |

**Cause.** `Writer::make_more` wrote all new records before each slice of a snapshot, a slice had a fixed size, and no attach is answered until the last one. Clients gave up and returned, which made more records. So each pause between slices was longer than the one before.

**Fix.** A slice is at least as large as the changes that were written before it. So all but the last of those changes together are no larger than the copy.

**Cost.** A turn may copy as many bytes as it has just written of changes.

**Test.** `an_attach_is_answered_although_later_changes_outrun_the_disks`.
