# A retained message overtook the offline queue

**Symptom.** A dashboard returned to a long queue and subscribed again. It got a truck's retained `online`, and then the older `offline`.

**Found by** an independent test of clients.

**Cause.** Retained messages went before everything else, whatever their offsets.

**Fix.** One waits until the session's queue has nothing older (`Outlet::is_any_queued_before`).

**Test.** `a_retained_message_does_not_overtake_the_queue`.

**The same behind a transaction,** from an independent test of clients. A retained message waited for no open transaction, so a device could end on that one's older message.
It now waits for one that may have its name (`topics/src/sessions/open_keys.rs`), and after a takeover for any. The first fix sent it again instead, and another test showed it twice at QoS 2, and unasked.
The case is `devices/retained-overtakes-a-transaction`.
