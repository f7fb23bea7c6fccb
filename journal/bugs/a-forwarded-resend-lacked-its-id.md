# The receipt for a forwarded message's resend named no message

**Found by** the simulator, with seed 9300000005307 at `60d73d47`. A send was answered as a duplicate with the ID -1:-1, although retention had deleted nothing. The message was stored, once.

**Cause.** The ID of an entry in a merged generation needs a page, which is read while the producer attaches. That attach asked for the pages of its own name's entries, and for those of all names if there were at most 16.
But a successor cannot tell who forwarded an entry, and keeps its fingerprint in the topic's list of strays. This topic had 18 names, so the strays' page was not read.

**Fix.** An attach asks for exactly what a send is compared with: its own name's entries and the strays. It no longer waits for other names' pages.

A producer whose page cannot be read for `hold_seconds` is let in all the same, so that an absent bucket stops no publishes. Its resend got such a receipt too. It is now sent away instead, and waits again (`a_resend_whose_page_is_overdue_gets_no_receipt_without_an_id`).

**Test.** `the_resend_of_a_forwarded_and_merged_message_gets_its_first_id_among_many_names`.
