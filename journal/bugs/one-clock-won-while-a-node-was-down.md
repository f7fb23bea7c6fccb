# One wrong clock won while a node was down

**Found by** two model testers.

**How it showed.** One of three storage nodes was down. A broker whose machine had been frozen for an hour kept its late time against two right clocks, and dated orders by it. When the third node returned, its time leapt, and 10 of 10 orders with 600 s to live expired. A broker that started 9 s fast delivered a delayed message 9 s early. With every node up, a clock that was under a second wrong was believed.

**Cause.** With a bare majority, the broker's own clock was one of the bounds, so any time was allowed. One time cannot be safe for both uses anyway: a message must be dated no earlier than the truth, and judged no later.

**Fix.** A broker's time comes with the span in which the truth lies if any one machine is wrong, its own included. Whatever can expire is dated by the span's end. Delays end by its start. Limits drop nothing while the start is over a second before the broker's time, and the time gives way to a smaller difference. The span is empty while three machines answer and two of them agree with the broker. Besides, an even number of machines is counted without the broker's own vote, which outvotes as many wrong clocks, and a first time is the median of the answers.

**What is left.** A broker learns that it was frozen only from a comparison. Those now come every 200 ms for each node of the cluster, and at least every 10 s. A broker that still owns shards after a freeze, as the only one does, can date messages by its late time until then. The case `expiry/frozen-broker-dates-late` shows that, and is expected to fail. Closing it needs a clock in the storage nodes' replies to appends, which is a new frame.

**What the fix has brought.** A tester of the fix found that a late date outlasts the doubt. If only two machines answer and the other's clock is a day ahead, a message is dated a day ahead. A topic's dates never fall, so its later messages get that date too, and neither their time to live nor a retention by age begins before it. The broker cannot tell this from its own freeze: with one machine of three down and one frozen, not even its lease ends. A cap on the span would bring the early expiry back, which is a loss, so the fix stays. A restart of the broker ends it, probably because `Entries::stored_before` then goes by the time at which the ledger was closed. So a roll at the end of the doubt may mend it, which has not been tried. The case `expiry/doubt-dates-the-future` is expected to fail.

**Cost.** A broker asks five clocks a second, where one in a small cluster asked fewer than one. While two machines disagree and no third answers, messages expire or end their delays late by the difference, and if the other clock is behind, a subscription waits at an expired message.

**Tests.** `with_one_wrong_clock_and_any_machines_down_nothing_is_early` and `two_of_three_storage_nodes_correct_a_broker_that_was_frozen_or_starts_fast` check the rule. Two tests at the end of `pulsar/src/tests/clocks.rs` check that topics use the span.
