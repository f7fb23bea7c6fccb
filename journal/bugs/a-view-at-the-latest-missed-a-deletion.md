# A view at the latest missed a deletion, got half a commit, or was refused

**Found by** independent tests of transactions and views, with Java's stock client and no fault.

**How it showed.** Each view had started at the latest while a transaction was open.

| What it got | Cause |
|---|---|
| The open transaction's value, and never the tombstone that followed it | The tombstone lay in one of its [gaps](the-latest-tore-a-commit.md). |
| As a reader, half of an earlier commit | A reader of a compacted topic had no gaps, so that it would miss no tombstone. |
| The same, where an operator had prepared it and an abort or a time to live had then moved its cursor | `prepared::on_view` took the cursor back to its start, which erased the gaps. |
| A refusal, over a tombstone from before its start | After an abort its cursor passed the gaps and retention followed, but its saved start stayed. |

**Fix.** All views follow one rule, `latest::gaps_of_view`: they have the same gaps as anybody else, less the entries that overwrite a key which they get.
While a topic has an open transaction, its owner notes which entries those are (`overwrites.rs`).
A prepared subscription saves a view's gaps beside its start, and an abort moves that start as far as the cursor will go.
An independent test of this fix found the missed tombstone on two more paths: in a topic that was first compacted after the start, and where a plain consumer had put the subscription at the latest. Both now follow the rule. 

**Cost.** A publish in or behind an open transaction has its keys hashed. In a compacted topic its batch is decompressed too. At first no other topic's batch was opened at all, and a further independent test showed half a commit with Java's defaults. The format `state-ledger` has the records `KeysFrom`, `Keys` and `ViewAcks`. Each key that matters takes about 15 bytes there.

**What no server can mend.** If an earlier commit has overwritten an open transaction's key, the view must get that message or keep a wrong value. It could get the rest of that commit only by starting earlier, perhaps inside yet another.

**Where the keys are not known.** An owner does not know the keys in an encrypted batch, those in a compressed batch of a topic that is not compacted, those from before an upgrade, or over 16,384 that matter.
A view that started there was first given no gaps, and so could get half of an earlier commit. It is now refused.

| Who starts at the latest | What happens |
|---|---|
| A reader or a consumer that reads compacted | It is told to try again, which succeeds once the stable end has passed what is not known. Transactions that overlap for ever, with such batches among them, keep it waiting. |
| The same, by a seek or an operator's reset | That is refused, and nothing moves. |
| An operator or a plain consumer, before any view | The subscription saves a `ViewDoubt`, and a view is refused until it has been moved, or has passed those gaps. |
| A plain consumer that has acked, and whose gaps hide a known overwrite | The same. A view used to go on from that cursor and keep a deleted key. |
| A consumer with a bookmark | The bookmark now saves a view's gaps too, since the owner forgets the keys when their transactions end. |

To read the entries again was weighed and not built: it does not help with encrypted batches, so the refusal would be needed anyway. At level 1 a doubt is kept only in memory.
At first the keys were not saved. A model of subscriptions then met that case in one history of fifteen, after unloads.

**Tests.** `pulsar/src/tests/views_at_the_latest.rs`, and `a_compacted_reader_at_the_latest_gets_nothing_of_an_earlier_commit`.
