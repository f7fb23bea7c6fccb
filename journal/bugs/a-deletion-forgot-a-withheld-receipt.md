# A receipt followed one that was withheld, because a topic with many names was deleted

**Symptom.** A scripted producer repeated a sequence ID, and its first receipt [was late and was withheld](late-receipt-completed-another-send.md). Its topic, which had 40 producer names, was then deleted.
The second receipt was sent, and a stock client would credit it to the first send.

**Cause.** A deleted topic keeps a list of the names that get no more receipts. But more than 16 names are freed a few at a time, and they had been taken away for that before the list was made.

**Fix.** The list is made first.

**Cost.** No format changes. A deletion goes through the topic's names once more, as it already does to find the attached producers. No attempt failed.

**Test.** `no_receipt_follows_one_that_was_withheld_although_a_topic_with_many_names_is_deleted`.
