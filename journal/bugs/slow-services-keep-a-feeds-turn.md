# A slow service keeps a feed's turn, so all services run one at a time

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** Ten services that can each handle 1.5 MB/s, with queues of 500 kB, are behind in a generation of 600 MB that only the bucket has. They get a tenth of that pace. From the disks they get 98%.

**Cause.** In `topics/src/shared/feed_turns.rs`, one reader holds over half of the cache, so it reads alone for a whole turn, however little of the lane it uses. All of them needed the same row.

**Proposed fix.** Count a row once for all who read it, or end a turn whose reader waits for permits while others wait.

**Test.** The case `limits/slow-services-keep-the-turn`, which is expected to fail.
