# Two HTTP callers got one message's ID

**Found by** an independent test of connectors. Twelve callers posted equal messages under one `producerName`, with no `sequenceId`, while the topic was unloaded. Five to nine of 20,000 requests got status 200 and were not stored.

**The cause.** The broker numbers such a message from the name's last ID, and stamps the millisecond. So it could make two requests' entries equal byte for byte, and the one that attached again passed for a resend.

**The fix.** Each such entry gets a random number, in a field that clients pass over. That costs up to 12 bytes.

**The test** is `equal_messages_without_an_id_are_no_resends_of_each_other`.
