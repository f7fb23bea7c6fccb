# Open finds at cab204dd

**Found by** independent tests of the core, of clients' records and of the operator's tools, on the real program. Each held without its trigger, and all but the two about clocks were repeated.
The causes come from reading. None has a test that is expected to fail yet.

[Unmerged patches](../unmerged) attempt those marked *patch*, as well as the early schema upload and two bugs after an accepted loss. No patch has been through CI or an independent test. The one for accepted losses fails the check of import circles.

| Find | Cause |
|---|---|

## Leads

- One publish at QoS 2 of about 7,000 was stored twice in each of two runs of hand-overs. It fits Paho's own fault, but was not traced.
- In 5 of 322 histories, a batched message came again just after its ack had committed, perhaps through a reconnection.
- By reading, full disks free nothing while uploads are behind.
