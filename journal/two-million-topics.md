# Two million topics come online

**Verdict.** A keeper compacts its own file between saves, a first snapshot resumes at the page that failed, and nothing may grow while saving lags. **This stands.**

**The problem.** On 40 brokers and 80 storage nodes, two million producers asked for new topics. The first 556,000 attached in 35 s, and only 41,000 more in the next four minutes, while etcd went on creating them.
No attach is answered until two *keepers*, the storage nodes that copy the catalogue, have saved its record. A keeper whose file had doubled read the whole catalogue from etcd again, and saved nothing meanwhile. Four of five began that within 3 s.
Their pages competed with creations that nobody was waiting for any more, and one failed page started a snapshot from nothing.

## The stall

| Change | Why |
|---|---|
| A keeper compacts its file from the file itself, a megabyte at a time, and saves between the steps. | etcd sent each keeper 526 bytes for a name of 200, and now sends 344, which is the watch alone (`metadata/copies-grow-without-rereading`). |
| The keys are sorted out in up to eight parts. | A node then holds an eighth of a large catalogue in memory. A set of 64-bit hashes would be smaller still, but a collision would drop a record. |
| A failed page is asked for again, and the watch runs beside the snapshot. | etcd keeps a minute of history, so a snapshot that took longer could never be followed on from. |
| What is not saved yet is kept by key. | It was a queue of 65,536 answers, whose overflow began a new snapshot just when the disk was slow. |
| A broker lets nothing grow until what it wrote half a second ago is saved. | The gate's 192 places were given back before the wait for the keepers, so they bounded nothing. |

A thread for the compaction was rejected. A copy can end at any moment, and the next one would have shared the draft's name with a thread that still writes it.
