# Go's client before 0.17 stored its resends many times

**Symptom.** After one broken connection, 6,000 messages of 20 KB became up to 82,490 entries. With one constant sequence ID, a quarter of
1,000 acknowledged messages were never stored. Releases 0.11 to 0.16 did so.

**Cause.** To resend, these releases take each send from the front of their queue, put it at the back, and write it. A receipt that comes
meanwhile is compared with whichever send is at the front. If the IDs differ, the receipt is thrown away or the connection is closed, but
pings are still answered, so the broker forgot the fingerprints. If they are equal, it completes a send that is then never written.

**Why they cannot be served.** A receipt is safe only once the rotation has ended, and nothing on the wire shows that. The attach does not say
how many sends wait. A pong comes from another goroutine. A resend that was never stored looks like a new send. Silence proves nothing, since
the resending goroutine may merely be paused, and a pause must not cost a right answer. To send no receipt is to make no progress.

**Tried.** Doubting these releases' pongs ended the duplicates, but not the loss. With 20 KB messages the client then reconnected until its sends timed out.

**Fix.** Their producers are refused with `NotAllowedError`, and a text that names 0.17.0, which resends without rotating.
A client that greets in the old way but names 0.17 or later is served. At first it was told to use a release that it already claimed to be.

**Cost.** Those releases cannot publish, and so cannot write to a dead-letter or retry topic either. They still consume. A program that
was built with 0.16 and without module information does not say its release, and is served.

**Test.** `a_producer_of_go_s_client_before_0_17_is_refused_and_told_what_to_use`.
