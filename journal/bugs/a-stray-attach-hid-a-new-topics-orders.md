# A device that returned during its topic's deletion never got the next topic's first orders

**Found by** an independent test of devices, for 12 to 35 of 240 trucks. Clean sessions also left subscriptions that nobody owned.

**Cause.** A scout's or a tap's attach waited at the held topic, outlived it, and made the subscription at the end of the next one. The filters that were put back then found it there.

**Fix.** No attach of the devices' client makes a subscription. Only a guest's filters do (`mqtt/src/owner/guests.rs`).
Each subscription is put back by itself, so a share that finds no room does not make the device's own begin late.

**Tests.** `a_return_during_a_deletion_leaves_no_subscription_in_the_next_topic`, and the case `devices/share-finds-no-room`.
