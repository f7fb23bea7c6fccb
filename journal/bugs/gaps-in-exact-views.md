# Gaps in the first fix of views

**Found by** an independent test of [that fix](a-view-missed-a-deletion.md).

| Symptom | Cause | Fix |
|---|---|---|
| An absent view held producers for good. This was new. | A time to live no longer emptied its backlog. | A quota counts none of a view's expired messages. |
| Go's reader missed a tombstone in the batch of its saved ID. | It names no index, which counted as the last. | That counts as the first. |
| After a plain visitor, an idle run or a time to live cost a view a deletion. | The visitor erased all knowledge of the view. | Its place is kept like a prepared one. |
| A subscription created at a saved ID missed deletions. | A prepared start was never owed any. | It is, unless it is the earliest. |
| A skip of one took a prepared table. | It counted in the log. | It is refused until a consumer has come. |

A second independent test found more. Most came from telling a consumer's ack or seek by where the cursor's acks ended. Now every subscription that an operator places keeps a start for views, and an ack or a seek simply deletes that.

| Symptom | Cause | Fix |
|---|---|---|
| After a plain visitor, a time to live cost a view with a gap in its acks a deletion. | The gap looked like the visitor's ack. | The new rule. |
| A seek to the end of an empty log was undone. | It moved no cursor. | The new rule. |
| A subscription that was older than compaction lacked expired rows. | It had no such start. | The new rule. The start is used only if the topic keeps keys by then. |
| A start at a topic's very first ID missed deletions. | Offset zero stood for the earliest. | The record `ViewStart` tells them apart. A takeover converts the old record. |
| That fix refused the first view of a subscription made on an empty topic. | Its start was zero too. | That counts as the earliest. |
| An idle first run cost a deletion of a key that had been read plainly. | Only a prepared subscription was taken to hold keys. | So is any that has acked anything. |
| After a plain visitor, a skip of one took the table. | The visit lifted the refusal. | Only an ack, a seek or an attached consumer does. |
| A view that was prepared at the latest got half of an earlier commit. | It always went back to its start. | It does only for the table, or after a drop. |

**Tests.** `views::what_a_view_is_spared_by_a_time_to_live_holds_no_producer` and those after it.
