# The promise check's excuses could hide a loss or a hang

**Found by** an independent review of the commits that had changed checks.

**Symptom.** On made-up records, the check excused a lost message because some other send had timed out, a stall of any topic at a cold start, a broker that never answered,
and under TLS any wrong seek of Python's within 30 s of any fault. No stall failed `make long`.

**Cause.** Each excuse asked whether its fault was possible at about that time, and not whether it had happened to that request.

**Fix.** Each now needs that request's own evidence.

| Excuse | What it needs |
|---|---|
| A late receipt | The send that the receipt names has timed out, and the wire has one receipt with that ID. |
| A wait at a cold start | By the disks' own records, the shard's last seats need an absent node. In two runs that told exactly which probes waited. |
| An answer that a client made up | The connection ended, or a fault dropped its packets. Go must also have logged the failure, and been refused as at a move or answered late. |
| Go's subscribe that hangs | A partition has failed, no sound cluster has left a subscribe unanswered, and another consumer gets the messages before any broker restarts. |
| Any of these under TLS | A connection ended just then, and the client has logged that call's failure. A move must be in a broker's log. |

**What is left.** Under TLS the tap cannot tell whose connection has ended. The seats of a partitioned topic are not known, so its waits at a cold start are still excused.
On a starved machine Go's own keep-alive closes connections without any fault, and its subscribe then hangs with no excuse.
Two listed faults of Go's need the wire, and so still fail the check under TLS: a begun batch that it never acks, and the partitions that it closes at a growth.

**Test.** `make promises-self-test` plants each of these. With the earlier excuses, 13 of its planted findings passed.
