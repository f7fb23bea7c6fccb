# A standby producer was refused for having its leader's name

**Symptom.** A producer that asked to wait for exclusive access, or to take it by force, got `ProducerBusy` if the holder had the
same name. Java gives up on that. Yet sharing a name is how a standby learns the leader's last sequence number.

**Found by** reading, and then a script.

**Cause.** The name was checked before the access mode.

**Fix.** Such a request skips that check. It gets in only once the topic has no other producer, so the name is free by then.

**Test.** `a_standby_may_have_the_leaders_name_and_carries_on_from_its_numbers`.
