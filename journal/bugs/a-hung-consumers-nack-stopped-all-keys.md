# A hung consumer's nack stopped all keys

**Found by** an independent test of the core. A Key_Shared worker with an ack timeout hung, and the healthy one got nothing more.

**Cause.** A slot with a refused entry was never forgotten, so that its count would stay. Its entries filled the parking.

**Fix.** Only the entries up to the slot's last refused one stay parked.

**Test.** `the_other_keys_go_on_although_a_hung_consumer_has_given_a_message_back`.
