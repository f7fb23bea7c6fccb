# Leads about sends and their receipts

**Verdict: three of these were bugs, and are mended. The last three rows are open, and rest on reading alone.**

| Lead | Result |
|---|---|
| Does a resend after a long outage reach its feed? | No, [and it does now](bugs/a-late-resend-got-a-receipt-for-an-expired-message.md). |
| Is a resend answered without an ID while its page cannot be read? | Yes, [and it waits now](bugs/a-forwarded-resend-lacked-its-id.md). |
| `DoubtedPongs::rests` can overflow, by an independent reading. | It saturates now. We did not try to reach it with a client. |
| More runs of `pulsar/src/tests/stock_producers.rs` | Seeds 1,000 to 3,999 and 10,000 to 39,999 pass at `f5edec86`. |
| A broker could check its clock against its seats', so that a fast one deletes nothing early. | Not built. Storage nodes read no wall clock today, so it needs a field in the pong, and slow clocks there would then hold up every expiry. After a step, drops must also wait for a ping that was sent since. |
| The search for an orphan's other chunks could end at the longest span of any finished message. | Not built. It must also reach back to every message that was given up, and to all that an earlier build stored. A wrong bound turns a wait into a loss. |
| Commits could pass a huge snapshot. | Not built. It changes the format of the state ledger, in which a commit's entries follow one another. |
