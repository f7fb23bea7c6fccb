# A namespace's deletion takes the schemas of sends that are under way

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** With no fault, a namespace is deleted by force and made again while a typed producer goes on sending. Its waiting sends are confirmed in the new topic. Python's consumer, whose schema has the same fields in another order, reads 18,000 kilos and 5 parcels as 5 kilos and 18,000 parcels. If only the topic is deleted, every value is right.

**Cause.** `forget_with_namespace` in `metadata-core/src/catalogue/schemas/leftovers.rs` forgets the schemas at once, where a topic's deletion keeps them for a day. No owner checks the number that a send names.

**Proposed fix.** Keep a deleted namespace's versions for the same day. Refuse a send whose number is spent, since nobody can decode it.

**Test.** The case `schemas/remade-namespace-misreads-a-resend`, which is expected to fail. On a busy machine the producer can make its topic again during the deletion, which is then refused, and the case ends as not set up. It should repeat the deletion.
