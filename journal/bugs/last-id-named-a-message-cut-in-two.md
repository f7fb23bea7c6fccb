# The last ID named a message that retention had cut in two

**How it showed.** A message of 40 MB crossed a roll, under a size limit of 4 MB. Retention took the ledger with its first chunks. `has_message_available` stayed true for a new reader, and the read never returned.

**Cause.** A crossing held its first chunks only until every subscription had passed its last.

**Fix.** The crossing of a topic's last message holds until the topic's start has passed that message, or another follows it. To hold every crossing would never free a topic whose every ledger ends in mid-message.

**Test.** `retention_leaves_all_of_a_topics_last_message_or_none`, and the case `expiry/last-message-crosses-a-roll`.
