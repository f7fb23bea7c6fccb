# Open finds at cab204dd

**Found by** independent tests of the core, of clients' records and of the operator's tools, on the real program. Each held without its trigger, and all but the two about clocks were repeated.
The causes come from reading. None has a test that is expected to fail yet.

[Unmerged patches](../unmerged) attempt those marked *patch*, as well as the early schema upload and two bugs after an accepted loss. No patch has been through CI or an independent test. The one for accepted losses fails the check of import circles.

| Find | Cause |
|---|---|
| Java's peek of an unbatched message lacks its properties, event time and schema version. | Java compares `X-Pulsar-PROPERTY` by case. The other headers are not sent. |
| A view at the latest gets an open transaction's value, and never the later tombstone. | The tombstone lies in a gap. |
| After a reset to the latest and an abort, the first view gets half of an earlier commit. | `on_view` takes the reset's skip for a limit's drop. |
| A prepared view at the latest is refused over a tombstone from before its creation. | `of_joiner` judges by a stale start. |

Giving every compacted reader at the latest its gaps was tried against the half commits. It stops those, but then each such reader can miss a tombstone, which is worse.
Next, try only the gaps that share no key with an earlier entry that the view gets.

## Leads

- One publish at QoS 2 of about 7,000 was stored twice in each of two runs of hand-overs. It fits Paho's own fault, but was not traced.
- In 5 of 322 histories, a batched message came again just after its ack had committed, perhaps through a reconnection.
- By reading, a clock six hours fast forgets ended transactions, and full disks free nothing while uploads are behind.
