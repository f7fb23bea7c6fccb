# A connected device missed orders after its subscription's deletion, or was sent away at each return

**Found by** an independent test of devices. If the topic had just been unloaded, 20 of 20 trucks missed an order that came after the deletion. And a truck whose subscription found no room again was let in and sent away each time.

**Cause.** A tap made a subscription that was missing. It began at the end, and a refusal ended the connection.

**Fix.** The deletion saves its offset with each guest that it concerns, until that guest's next connection. The subscription is made again from there (`Host::remake`).
A connection that began without the subscription gets no tap, and keeps trying to put its filters back. One that loses it and finds no room is sent away once.

**Cost.** One more kind of record.

**Tests.** `a_connected_device_misses_nothing_if_its_subscription_is_deleted_between_two_runs`, and the case `devices/deleted-subscription-waits-for-room`.
