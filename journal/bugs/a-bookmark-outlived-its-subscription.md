# A new subscription at the latest began where a deleted namesake had

**How it showed.** On a topic that had grown, a consumer subscribed to the first partition alone, and unsubscribed. For six hours, a new subscription of that name at the latest got all that the added partitions had taken since the first was made.

**Cause.** Only an operator's deletion reached the bookmarks on the added partitions. A bookmark that is there already stays, since a request for it may be a late repeat.

**Fix.** The first partition saves when a consumer last deleted the subscription, and each request for a bookmark names that time. A later time replaces the bookmark, and a repeat still does not.

**Rejected.** To have the unsubscribe ask the other partitions, which can fail after it has been answered. To number the requests, since one of two for the same subscription could then arrive late and move its start.

**Test.** `a_bookmark_moves_on_once_a_consumer_has_deleted_its_subscription_from_the_first_partition`.
