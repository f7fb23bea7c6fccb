# A large unconfirmed tail was never recovered

**Symptom.** A broker with 24 GiB for a thread was stopped during a bulk load. Its shard's acknowledged messages could not be read again, even after
a restart of every node. With default settings and links of 100 Mbit/s, a takeover after such a load never ended either, and the alert advised
forgetting three healthy storage nodes.

**Cause.** A seat answered each fence with all that it held beyond the confirmed ends, in one frame. That grows with the old owner's memory, and
brokers refuse frames of over 256 MiB. The fence is also the claimer's heartbeat, so the whole answer was asked for twice a second, and a link on
which no whole frame arrived in 4 s was dropped. The copies of recovered entries were single frames too, and were repeated as often.

**Fix.** A fence brings at most 8 KiB. A larger answer is fetched in parts of 1 MiB, one at a time, and becomes a testimony only when one run of
the node has given all of them, so `decide` is unchanged (`ledger/src/owner/gathering.rs`). Copies go in parts too, and a lane has at most four on
their way to one node (`copying.rs`). A part is repeated only on a new connection or after about ten seconds. A link lives while bytes arrive on it.
A lane leaves at most 64 MiB unconfirmed, which bounds what its successor must hold.

That last limit alone would have been three lines. But it does nothing for a tail that is already on the disks, for a thin link, or for a
successor whose links have less room than its predecessor's.

**Cost.** A takeover with a tail of over 8 KiB takes one more round trip for each megabyte, and one more sync for each megabyte that needs copies.
The storage protocol has two new requests and two new replies. A storage node still answers brokers of earlier builds, but a new broker cannot
recover a shard from an earlier storage node, so those are upgraded first. The successor still holds the whole tail in memory until it has decided.

**Tests.** `ledger/tests/owner/large_tails.rs`, above all `no_frame_of_a_recovery_grows_with_the_tail` and
`a_recovery_that_has_to_wait_fetches_the_tail_only_once`, and `a_link_is_kept_while_a_reply_is_arriving` in `lane/src/links.rs`. Every test of a
storage node's fence now checks that the parts add up to the whole answer. The simulator draws tiny parts, checks each against what its seat took,
and catches the planted bugs `FirstPartIsAll` and `FirstCopiedPartIsAll`.
