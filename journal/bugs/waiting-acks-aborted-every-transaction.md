# Acks that waited aborted every transaction

**Found by** seed 291 of the runs that are short of memory, at `db18c446`. Nothing was lost.

**How it showed.** A lane has 8 KB of elastic memory. A worker sends the eight acks of a transaction at once, and they wait until their shard has asked the coordinator. There was room for six, so the seventh was refused and the worker aborted. It then took the same eight messages again. After healing it aborted 64 transactions and committed one.

**Cause.** Each waiting ack was charged 768 bytes, which are meant to cover the question to the coordinator and the shard's record of the transaction. Those exist only once.

**Fix.** Only the first ack that waits for a transaction pays for them, and the others pay their own size.

**What is left.** A transaction whose acks together overdraw their namespace within that one round trip is still refused each time. The error names the remedy. To grant such acks whatever the budget says was rejected, since a client can send any number.

**A wrong guess** was [the idle blocks](idle-blocks-refused-transactions.md), which had just been mended. The seed failed in the same way with that mend switched off.

**Test.** `a_transactions_acks_pay_only_once_for_the_question_that_they_wait_for`. `sim --short-of-memory` runs any seed in this way.
