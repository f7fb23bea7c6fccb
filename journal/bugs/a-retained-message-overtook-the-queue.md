# A retained message overtook the offline queue

**Symptom.** A dashboard returned to a long queue and subscribed again. It got a truck's retained `online`, and then the older `offline`.

**Found by** an independent test of clients.

**Cause.** Retained messages went before everything else, whatever their offsets.

**Fix.** One waits until the session's queue has nothing older (`Outlet::is_any_queued_before`).

**Test.** `a_retained_message_does_not_overtake_the_queue`.

**The same behind a transaction,** from an independent test of clients. A retained message waits for no open transaction, so a device could end on that one's older message. The retained one now comes again behind it (`mqtt/src/owner/outlet/retained.rs`).
The case is `devices/retained-overtakes-a-transaction`.
