# An owner that had been paused passed an old seek on

**How it showed.** In a scripted test, a seek waited for its barrier when its owner was paused for ten minutes. The owner woke, learnt of its successor, and asked that one to carry the seek out.
The client would have given up long before, so the seek could have rewound or skipped what the subscription had done since.

**Cause.** [A seek that is passed on](question-crosses-a-move.md) is given up after 25 s, but those were counted from when the owner heard of the takeover, and by the lane's clock, which stands still in a pause.

**Fix.** They are also counted by the wall clock, from when the owner read the seek. An older seek gets an error.

An independent test of the core then showed a seek that lay in the socket during the pause, and so was read as fresh. It dropped ten later messages in 8 of 12 runs. So for 25 s after a pause of 2 s or more, a lane passes no seek to another broker, and answers with an error.

**Cost.** A jump of that clock can fail a seek that waits for a move. As with any request, a seek that has timed out in its client, or whose connection has broken, may still take effect within that time and that of the call to the next owner.

**Tests.** `an_owner_that_was_paused_does_not_pass_an_old_seek_on` and the next.
