# Caps, and calls on a whole namespace

**Verdict.** Limits on clients, rates and enforced schemas are one struct, `Caps`, at the end of the retention record. Every lane
already watches that record for topics and namespaces, and a change already waits until all have heard of it.

- **A publish rate leaves the socket unread,** as Pulsar does. To refuse a send makes stock clients reconnect, and to delay receipts
  does not slow a producer that allows many pending. The price is that the connection's other clients wait too.
- **A rate is a debt.** An entry goes whole if anything is allowed, so batches and large messages need no special case. The debt is not
  stored: a takeover allows one more burst.
- **A dispatch rate ends a subscription's round** by the same test as the budget of steps. A topic without rates pays two comparisons
  for each entry, and one pointer.
- **A client over a limit meets rivals,** so the broker first checks that those in its way are alive.
- **What a topic cannot have reads as unset.** Terraform reads every policy of every topic, and gives up on a 501. A harmless value is accepted
  and not kept, so Terraform shows it as a change each time.

A call on a whole namespace asked 16 topics at a time, each in an HTTP call of its own. It now asks its own lanes about 512 at once, and
each other broker in one call. What that leaves open goes the old way, so the rules about marks and repeats are unchanged.
At 50,000 topics, on three brokers of a machine with a load of about 100, one run took 2.6 s to clear one name's backlogs, 2.0 s to clear
all, 2.0 s to unload, and 4.3 s to unsubscribe, which goes through the topics twice (`TOPICS=50000`, the case `admin/whole-namespace`).
Deleting a namespace is no faster, since each topic takes several writes to etcd.
