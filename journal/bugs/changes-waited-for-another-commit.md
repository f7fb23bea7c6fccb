# Five changes waited for some other commit

**Found by** a new check that [a topic which is not marked as unsaved has nothing to write](../owners-of-state.md). No client was seen to suffer from any.

| Change | What a takeover could have cost before the topic's next commit |
|---|---|
| A Failover subscription's served consumer changes, and with it the risk that Java skips messages | The next owner would not have held that consumer's lookup back. |
| A subscription's first ack comes in a transaction, which changes that risk too | The same, or a needless wait. |
| A Go consumer attaches with another kept start, or with none | An operator's rewind would have been judged by the old start. |
| A round of dispatch acks what a table hides, what precedes a reader's start, or a void entry | Nothing, since a successor does that again. |
| A topic's first chunk says from where chunks are tracked | Nothing, since a successor finds that chunk. |

**Fix.** Each now marks its topic.

**Tests.** The check runs after each step of the simulator and of the tests in `pulsar`. `an_ack_that_leaves_its_topic_unmarked_is_caught_at_once` shows that it bites.
