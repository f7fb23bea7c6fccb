# Many services behind on a feed stopped a lane

**Found by** a model tester, who had 50 subscriptions of a feed with 1,024 partitions read from the bucket on one thread.

**How it showed.** Ten subscriptions held another namespace's publishes up for over a second. With 50 the lane stood still for ten seconds, and the watchdog ended the broker.

**Cause.** Each new reader caused a review of all readers, and a review searched all waiters for each turn that it gave. Both are squares. Every waiter also asked again every 25 ms, however many they were.

**Fix.** A newcomer is let in from a running total, or queued. A review sorts each namespace's waiters once. Reviews and polls come at most once in 5 µs for each reader.

**Cost.** Among 50,000 readers a free turn may stay unused for half a second.

**Test.** `a_crowd_of_newcomers_causes_no_review`.
