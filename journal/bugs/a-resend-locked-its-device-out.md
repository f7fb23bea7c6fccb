# A resend locked its device out of its own full queue

**Symptom.** Under `producer_exception`, a truck with a message for its own topic was sent away at each return, before its acks could count.

**Found by** a search for limits that block what frees them.

**Cause.** A topic's refusal ended the connection at once.

**Fix.** A subscriber's publish that meets a limit is tried again for 10 s, while its deliveries go on.

**Test.** The case `devices/resend-to-its-own-full-queue`.

## What is left

A device that sends over 1,024 messages or 512 KiB before its first ack is left unread, with that ack, and is sent away again. The case `devices/flood-to-its-own-full-queue` is expected to fail.
