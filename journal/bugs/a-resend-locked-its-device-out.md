# A resend locked its device out of its own full queue

**Symptom.** Under `producer_exception`, a truck with a message for its own topic was sent away at each return, before its acks could count.

**Found by** a search for limits that block what frees them.

**Cause.** A topic's refusal ended the connection at once.

**Fix.** A subscriber's publish that meets a limit is tried again for 10 s, while its deliveries go on.

**Test.** The case `devices/resend-to-its-own-full-queue`.

## A flood

A device that sent over 1,024 messages or 512 KiB before its first ack was left unread, with that ack, and was sent away again. No buffer is large enough for every flood. So before such a connection is ended, it is read for
ten more seconds in which its publishes are passed over (`Connection::give_up`). It has no acknowledgement for them, and sends them again. The cases are `devices/flood-to-its-own-full-queue` and `devices/flood-while-producers-are-held`.
