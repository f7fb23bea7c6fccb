# An entry's kind

**Verdict: an entry's first byte is its kind, and a message has kind 0 without any change to its bytes. Kind 1 is [a feed's pointer](feeds.md). This stands.**
`cargo test -p pulsar kind` shows that no client can store another.

**Problem.** Later features may store entries that are not messages, or more with each message. That must need no migration of what formats 2 and 3 have stored.

| Option | Outcome |
|---|---|
| A field beside the checksum, like [the time](append-time.md) | Not built. Every entry would pay for it in frames, in the journal and in memory. |
| A byte in front of each message | Not built. The client's checksum could no longer travel unchanged to the consumer. |
| **The first byte that a message already has** | Chosen. It is the highest byte of the metadata's size, and so zero in any message under 16 MiB. |

It costs nothing, and holds for every entry that was ever stored. A message of another kind would claim more metadata than it has, and is refused for that.

The two needs that we know of take no kind at all. A transaction's ID is a field of Pulsar's metadata, and a feed's stamp can be one, like the two that the broker already adds.

An earlier build also stopped a subscription at a kind that it did not know. We did not bring that back: whoever adds a kind raises the formats' version, and an older build then does not start.
