# A receipt followed one that was withheld, because their producer's name had expired

**Symptom.** Seed 77824800008118 failed at `c2a6fd2`: a producer that repeats sequence IDs got the receipts of seven sends, but not that of the send before them. A stock client would credit each to the wrong send.

**Cause.** The first receipt was [late, and was withheld](late-receipt-completed-another-send.md), and the producer was detached. Its name then remembers that no later receipt may be sent. But under a time to live a receipt
waits until its entry's time is saved, and storage stalled during that commit. All of the name's sends were confirmed, so it counted as absent, and it expired. Nothing was then left to hold the receipts back.
That seed keeps names for one second. With the default, one commit would have to take six hours.

**Fix.** A topic counts the receipts that wait in this way for each name, and a name is not absent before they have been dealt with.

**Rejected.** To withhold every late receipt whose name is gone would also fail the last sends of a producer that has closed for good. To keep all names while any receipt of the shard waits would keep them for ever on a busy shard.
The count is not in the name itself, because that has no byte to spare.

**Cost.** No format changes. Under a time to live, each receipt updates a small map twice, which takes about 150 bytes of its topic. No attempt failed.

**Test.** `no_receipt_follows_one_that_was_withheld_however_late_it_is_confirmed`. `a_name_expires_whatever_has_happened_while_its_receipts_waited` shows that the count keeps no name for good.
