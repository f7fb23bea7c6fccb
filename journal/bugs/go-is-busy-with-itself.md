# Go's consumer is its own rival when it subscribes by two ways

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** Go 0.21 has three doors in its URL, and a topic is unloaded. If each door is reached from another address, as through a balancer in each zone, Exclusive consumers and readers are told `ConsumerBusy` and close. One connection that breaks under the second subscribe does the same. That fits [a reader that was once in its own way](../promise-check-runs.md#a-reader-that-was-in-its-own-way).

Behind three gateways, such a break leaves a Shared consumer with two attachments. Nacks, permits and the close go only to the newer one. So 64 messages in 19 of 120 topics were not redelivered in a healthy cluster, and after a close the twin took every second message, up to its 1,000 permits.

**Cause.** `sent_back_from_elsewhere` in `topics/src/operations/attach_consumer.rs` lets an attach replace its own earlier one on another connection only if that was sent back, and only from the same host. A Shared consumer is neither marked nor sent back.

**Proposed fix.** One consumer of one client has one attachment. Give it a mark that is unique, and let an attach with that mark and subject replace the earlier one, whatever its host and its state.

**Test.** The case `proxy/go-is-busy-with-itself`, which is expected to fail. It shows the refusal, and not the twin.
