# A refused resend of Kafka's hid the next record

**Found by** a model tester, at `1ecf8a5c`.

**How it showed.** A broker died after it had stored a batch that took a backlog over its limit. The resend got `POLICY_VIOLATION`, although the batch was stored. franz-go 1.22.0 then gave its next batch the same sequence number. Once the backlog had gone, that batch was acknowledged with the earlier one's offset, and was never stored.

**Cause.** There were two. A resend needs a new attach, which was refused before anybody had looked at the batch. And a resend was known only by its epoch, its first number and its count.

**Fix.** When an attach is refused, the connection asks the topic which of the waiting batches are stored, and only the others fail. That covers every reason for which a topic refuses producers, and a send that is refused for lack of encryption is looked at in the same way. A remembered batch also has a checksum of its keys, values and headers. Other records under its numbers are out of order, at which franz-go takes a new epoch. The times are left out, since some clients set them anew for a resend.

**What is left.** A client whose right has been withdrawn is told that, and nothing about the topic. Its batch may be stored, but the checksum keeps its next one from being lost.

**Cost.** A refused attach takes one more round to the storage nodes. [The design](../kafka-sequences.md#what-it-costs) has the rest.

**Tests.** `a_stored_batch_gets_its_receipt_from_a_topic_that_refuses_producers` and `other_records_under_a_stored_batchs_numbers_get_no_receipt`, each with its planted bug.
