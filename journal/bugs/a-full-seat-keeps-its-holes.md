# The holes on a node without room are never filled

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** The node with the least room is slow for 25 s, or fills while etcd is down. A node is then added to its rack, as the runbook asks. After two minutes, 3,359 of 7,830 entries still had two copies, and the new node had pulled nothing. The full node fetched entries again and again, only to throw them away.

**Cause.** `plan` in `ledger/src/reconcile/plan.rs` repairs a seat only if it is empty or its holder is leaving, and a node cannot resign a seat. That rested on holes being small, and `Pacing::left_out` makes holes of any size.

**Proposed fix.** Let a holder that has no room for its share say so in the record, and plan that seat like an empty one.

**Test.** The case `storage/full-seat-keeps-its-holes`, which is expected to fail.
