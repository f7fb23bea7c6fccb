# The simulator's checker took a deposed seeker for a rival

**Mended**, in the checker.

**How it showed.** Seeds 62060100036079 and 62060100099503 at `3b239131` report that a second consumer is let into an Exclusive subscription.

**Cause.** Both seeds have the same four steps.

1. A consumer seeks, and its broker loses the shard before it has answered.
2. The broker detaches the consumer, but tells it so only with the seek's answer. A client empties its queue when a seek succeeds, and would lose what a new attachment had brought it by then.
3. The same broker claims the shard again.
4. Another consumer subscribes, and is answered before the seek is.

So the first consumer is no longer attached, and gets nothing. It has merely not been told, like any consumer of a deposed owner. The checker allowed for that by comparing only the consumers of one broker, and overlooked that one broker can be its own successor.

**Fix.** `check/rivals.rs` excuses a rival only if it has an unanswered seek, and its shard has been claimed since that seek came. Two new checks then hold for that rival: it is sent no further message, and it hears of its eviction before the seek's answer. With this change alone, both seeds run as before up to their failure, and then pass.
