# Go's `Unsubscribe` was refused right after a seek

**How it showed.** Of 2,000 consumers that sought and then unsubscribed at once, one was told that it was not attached.

**Cause.** A seek sends its consumer away. The client then picks at random between attaching again and its application's next request, if that has come already.

**Fix.** A subscription remembers a consumer that was its only one at a seek, until any attaches. That consumer may unsubscribe without being attached (`sought_alone` in `operations/relayed_requests.rs`).

With other consumers it is still refused, even by force, and so is one whose topic has moved meanwhile. That is the true answer which any consumer gets while it reconnects: nothing is changed, and the application can ask again. To pass the request on to the next owner, as a seek is,
could delete a subscription that another consumer is about to return to.

**Cost.** None.

**Tests.** `gos_consumer_may_unsubscribe_right_after_its_seek_unless_another_has_a_part_in_the_subscription`, and the case `topics/go-unsubscribes-after-seek`.
