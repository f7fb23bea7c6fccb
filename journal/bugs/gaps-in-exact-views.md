# Gaps in the first fix of views

**Found by** an independent test of [that fix](a-view-missed-a-deletion.md).

| Symptom | Cause | Fix |
|---|---|---|
| An absent view held producers for good. This was new. | A time to live no longer emptied its backlog. | A quota counts none of a view's expired messages. |
| Go's reader missed a tombstone in the batch of its saved ID. | It names no index, which counted as the last. | That counts as the first. |
| After a plain visitor, an idle run or a time to live cost a view a deletion. | The visitor erased all knowledge of the view. | Its place is kept like a prepared one. |
| A subscription created at a saved ID missed deletions. | A prepared start was never owed any. | It is, unless it is the earliest. |
| A skip of one took a prepared table. | It counted in the log. | It is refused until a consumer has come. |

**What is left.** A subscription that is older than compaction has no prepared start, so a time to live drops its messages, and counts them. Saving a start for every subscription of every topic should mend that, and has not been tried.
A start at the ID of a topic's very first message counts as the earliest.

**Tests.** `views::what_a_view_is_spared_by_a_time_to_live_holds_no_producer` and those after it.
