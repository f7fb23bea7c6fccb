# Kafka's search by time missed a record that was far ahead

**Found by** a model tester, at `1ecf8a5c`.

**How it showed.** A record had a time 40 days ahead, and a search for tomorrow found nothing.

**Cause.** A topic's index of times does not believe one that is over 30 days ahead, since every later seek of Pulsar's would go back to that message.

**Fix.** A batch with a time over 29 days ahead is refused with `INVALID_TIMESTAMP`. Kafka 4 does that from one hour on.

**What is left.** A search still misses a message of Pulsar's whose producer's clock is that far ahead. In a feed it misses one that is over a minute ahead.

**Cost.** A producer that gives its times in the wrong unit is now refused.

**Test.** `a_record_that_a_search_by_time_would_miss_is_refused`.
