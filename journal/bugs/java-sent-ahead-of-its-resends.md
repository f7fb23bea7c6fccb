# Java's producer sent a message ahead of its resends

**This bug is open, and no fix has been tried.**

**How it showed.** In one check of the promises, on an overloaded machine, a Java producer with a generated name had its first two messages stored as 1, 0, 1. Its consumer got all three. Nothing was lost.

**Cause.** The producer's first attach was answered, and a second later its broker stopped cleanly and closed it. The client told the application that the producer was ready only 0.7 s after that close,
while it was reconnecting. It seems to have acted on the first answer that late. It wrote message 0 to the next owner *before* its attach, and that owner ignored it (`on_stray` in the crate `topics`).
After the attach it wrote message 1, and then resent 0 and 1. The owner looks for resends only among what earlier attaches stored, so it stored all three. The first receipt was not the one that the client expected,
so it closed the connection, but by then the entries were confirmed.

**What to try.** Close a connection that sends for a producer which it has never attached. The client would then resend everything in order. That does not help if the first early send follows the attach.
Pulsar's deduplication is no way round it, since by its rule message 0 would be dropped for coming after 1.

**Test.** `known_issue_a_send_of_javas_that_overtakes_its_resends_is_stored_once`.
