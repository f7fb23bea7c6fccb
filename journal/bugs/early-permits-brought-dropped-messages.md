# Early permits brought messages that the client dropped

**How it showed.** A Python consumer without a queue called `receive` while slow storage held its subscribe up. It skipped one message, and its next
cumulative ack lost it. In a check of the promises, a Go consumer subscribed twice within 4 ms, and lost an entry in the same way.

**Cause.** When a subscribe is answered, these clients drop what they hold and grant their permits anew. The broker also counted the permits that had
come before its answer. Python's client then got two messages for one call, and discarded the second. Go's got messages before its dispatcher
had heard of the answer, and dropped the one that it held when it did.

**Fix.** For these clients, permits that arrive before the answer are ignored. Java's does not always grant them again, so its permits count. And for
every client, a repeated subscribe stops the deliveries of the earlier one at once, even if it must wait for the catalogue.

Go's second subscribe can also cross a delivery, or its answer a permit. It follows the first after only a lookup, so an Exclusive or Failover consumer of Go that may be
reconnecting is sent nothing for 100 ms.

**Since then.** A permit of Python's that [crosses the answer on the wire](a-permit-crossed-the-answer.md) is caught too. The wait was not enough for Go, and
[its second subscribe has a rule of its own](go-subscribed-twice.md).

**Cost.** Those consumers of Go get their first message 100 ms later after a reconnection.

**Test.** `permits_from_before_the_answer_to_a_subscribe_count_only_if_the_client_does_not_grant_them_again`,
`nothing_is_delivered_while_a_repeated_subscribe_waits_in_the_lane`, `a_go_consumer_that_returns_is_sent_nothing_until_a_second_subscribe_would_have_come`.
