# A bucket's outage stalls a producer that only reconnects

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** The bucket is down, and a shard with merged history changes hands. A stock producer's next send takes 20 s, and so does the first after each later reconnection. A new producer's takes no time. With one slow subscription, `has_message_available` at the tail times out, and `stats` and `lastMessageId` answer 503.

**Cause.** `pages::must_stand_by` in `topics/src/operations/pages.rs` holds the attach for the pages of the producer's old fingerprints, which reach back over its last 32 sends. `page_needs::ends` asks for the page of every subscription's floor.

**Proposed fix.** Only a request that must name an old ID may wait for a page. Admit the producer at once, and put off the one receipt that needs it. Let a question wait only for the asker's own floor.

**Test.** The case `archive/outage-stalls-a-returning-producer`, which is expected to fail.
