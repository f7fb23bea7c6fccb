# Chunks that a takeover replayed held their ledger past its retention

**Found by** the simulator, in seed 55844700094922 at `cab204dd`. A ledger that every subscription had passed was never trimmed.

**The cause.** A topic's first owner died before it had saved from where it follows chunked messages. The next owner replayed the chunks, but took them for an older build's, of which any later entry may be the last chunk. So it kept them for the topic's last message.

**The fix.** A topic with no ledger of format 2 follows its messages from the first chunk that it sees, whether that is confirmed or replayed.

**The test** is `chunks_that_a_takeover_finds_are_not_kept_for_a_later_message`.
