# Policies were accepted and ignored

**Symptom.** A namespace that was created with `encryption_required` answered 204, and then stored plain text. A new namespace's
body was matched against seven names, and every other fell into an arm that did nothing. Serde dropped unknown fields everywhere else:
a topic's properties, a replicated subscription, a quota's `limitTime`, a second cluster, a grant. A reset to "after this message" of
a batch ignored `batchIndex`, and skipped the rest of the batch.

**Found by** an independent audit, and the rest by recording what Java's admin client sends for each of its methods.

**Fix.** No route can be added without reading its whole query and body, and encryption is enforced at each attach and send. See
[the admin API](../admin-api.md). To refuse every unknown field as well broke stock tools, and [was undone](../refusals.md).

**Test.** `tests/scenarios/admin_input.rs`, `AdminOptions` in `tests/java`, and `pulsar/src/tests/encryption.rs`.
