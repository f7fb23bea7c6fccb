# An attach for a device outlived its client

**Found by** the simulator: 16 of 101,590 seeds at 451d1bec, such as 7710001042317, had an attach that waited without a route.

**Cause.** A closed client's waiting attaches are dropped only when their turn comes, because its ID is never used again. The lane's own client for devices is the exception. It is closed with all others when a broker sends its clients away, and opens again under the same ID.
Its old attaches would then be carried out, and leave producers and consumers that nobody knows of. Replays of four of the seeds showed that client, and one that printed each close showed that order.

**Fix.** That client's waiting attaches go when it is closed.

**Test.** `a_waiting_attach_of_the_devices_client_does_not_outlive_its_close`.
