# The simulator took a rightful abort for one that nobody had asked for

**Found by** seed 88262500002451 `--billing` at `67209ff0`. [A lost seed](fixes-that-were-left-behind.md) had said the same, perhaps for this reason.

**The trace.** At 4.41 s a Go worker sends an ack to a paused broker, and at 4.64 s it hangs up. At 5.00 s the broker wakes, finds itself deposed, and reads the ack and the end in one turn. It refuses the ack and has the transaction aborted,
[as the manual says](../../docs/develop/transactions.md). There is no connection left to write the refusal to.

**Cause.** The checker allowed that abort only after a refusal that it had seen written.

**Fix.** It also allows it for an ack of Go's that a broker had read, and not answered, when its connection ended. Go can never commit such a transaction. The seed passes with that.

**Test.** None of its own; the seed dies with its commit.
