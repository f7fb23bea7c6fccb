# Kafka's search by time missed a record that was far ahead

**Found by** a model tester, at `1ecf8a5c`. It is mended, except in feeds.

**How it showed.** A record had a time 40 days ahead, and a search for tomorrow found nothing.

**Cause.** A topic's timeline does not believe a time that is over 30 days ahead, since every later seek of Pulsar's would go back to that message. Kafka's search began where the timeline said.

**Fix.** A topic that counts its messages notes where its first and last such entries are, and the latest of their times. Kafka's search begins no later than the first of them. We first refused such records, as Kafka 4 does, but a test showed that they had been promised to arrive unchanged.

**Cost.** The state ledger has a new record. A search that the first such entry does not satisfy reads on from there, entry by entry.

**What is left.** A feed does not believe a time that is over a minute ahead. The same fix would have every search read the whole feed once one device's clock is fast.

**Tests.** `a_record_is_found_by_its_time_however_far_ahead_that_is`, and `known_issue_a_feeds_message_is_found_by_a_time_that_is_minutes_ahead`.
