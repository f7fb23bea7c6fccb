# Retained messages outlived their filter

**Symptom.** A device subscribed to 300 retained messages, and unsubscribed while its window was full. It then subscribed again and asked for no retained messages, but got the rest of them.

**Cause.** A guest is owed retained messages by their offsets, and each is held against the filters only when its turn comes.

**Fix.** A change that removes filters also ends the debt of what no remaining filter matches. A message that may have been sent at QoS 2 stays owed, since only its next offer ends its packet ID.

**Test.** `retained_messages_that_are_owed_at_an_unsubscribe_do_not_come_at_the_next_subscribe`.
