# Checks that the fixes left looser

**Found by** a second reading of every change to a test or checker from `6f861a0d` to `d8efca20`. Nothing here was run. **These are open.**

| Check | What could pass unseen | What would close it |
|---|---|---|
| `on_expired_resend` | A fresh message refused as expired | Demand that it has expired, and the matching sequence ID |
| The model in `right_of_way.rs` has 20,000 s, and had 3,600 | Compactions that take five hours | Restore the limit |
| `racks/lost-with-its-member` waits before the restart | A restart just after the loss | Keep the old form too |
| `may_have_aged_unseen` | A ledger that a straddling message keeps for good | Demand that it is untrimmed, and within the limit |
| The simulator's depot | A commit forgotten under mere skew | Demand a jump of the clock |
| `check/rebuilds.rs` | A wrongly dropped ledger that returns | Judge early trims by `on_trim` |
| `Checker::compacted` | A strayed shard's ledger number, used again | Key it by generation |

Two more changed tests have their old forms back, as known issues: a growth from two partitions, and an idle broker behind a translated address.
