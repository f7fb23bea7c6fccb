# A gateway's relay could drop a goodbye

**Symptom.** None was seen: 1,200 small goodbyes passed a relay.

**Found by** a model tester, by reading, beside [the same fault under TLS](tls-dropped-a-goodbye.md).

**Cause.** The relay ended both directions at the first failed write. What a caller had sent before its reset was dropped, if that still waited for room.

**Fix.** Each direction goes on by itself. Once one side has failed, the other has two seconds to take its last bytes.

**Cost.** A broker that reads nothing from a relayed connection hears of its end two seconds later.

**Test.** `a_goodbye_that_waits_for_room_is_passed_on_although_its_sender_can_be_sent_nothing`.
