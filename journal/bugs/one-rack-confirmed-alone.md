# After a routine restart, one rack alone confirmed messages

**Mended.**

**Symptom.** Five nodes were in three racks, and the one that was alone in its rack was restarted. A minute later `cluster verify` passed. Another rack was then cut off with the broker, and died: 11 of 24 topics lost an acknowledged message.
After a zone's blip of 7 s, the loss of another zone stopped 19% of all topics.

**Cause.** While a rack was away, owners rolled to two seats in another, which is an ack quorum. No roll or repair brought the spread back, and no check looked at it.

**Fix.** [Racks are a rule](../racks.md).

**Tests.** The cases `racks/after-restart`, `racks/after-outage`, `racks/striped` and `racks/second-zone`, and `any_rack_may_die_with_the_owner_ten_seconds_after_a_restart`. The simulator catches `Bug::HealthBeforeRacks` and `Bug::NoRespread` within 20 seeds.
