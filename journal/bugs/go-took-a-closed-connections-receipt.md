# Go's producer took a closed connection's receipt

**How it showed.** In [the scenario `mixed` with seed 22000](../promise-check-runs.md#after-the-last-fixes), six sends of one producer were each told the ID of the send before. That producer gives every message the sequence ID 7. All six were stored once and in order.

**Evidence.** Two sends had their receipts, for entries 140 and 144, on a connection that ended a second later. The client attached elsewhere, and resent both with five new ones. The seven receipts on the new connection were right and in order. But the application was given entry 140 twice, and the client logged that it had no send for two receipts. One of those was for entry 144, and came after that of the last entry, so it was the old connection's.

**Cause.** As [with consumers](go-read-a-closed-connection.md), closing a connection neither stops the thread that reads it nor takes the producers off it. That thread goes on with the frames in its buffer. A receipt completes the oldest pending send if their sequence IDs are equal. With IDs that rise, the late receipt is lower and is ignored. With a repeated ID it completes the next message, and every later receipt is a send early until the queue is empty. The code is the same in 0.21 and 0.22.

**It can lose a message.** The next message is reported as stored before it is. If its connection then breaks, the client does not resend it.

**Why no broker can mend it.** Each receipt was right when it was sent. The broker cannot know whether the first was read, and a resend that gets no receipt waits for ever. A receipt names its send only by the sequence ID, so nothing in it can tell the two messages apart. Promise 6 asks applications not to repeat an ID for this reason.

**Test.** `producers/go-takes-a-closed-connections-receipt` is expected to fail. A callback holds the reading thread up, and the network notes each receipt. The broker answers three messages and one resend rightly. A fourth message never reaches it, and yet Go acknowledges that with the third's ID. With rising IDs, which is the case's control, all four are stored.

**The promise check's excuse** covers only a wrong ID for a message that is stored. The wire must show that the two messages had one ID each, and that the named one was resent after a receipt on a connection that had ended. A message that is missing, or acknowledged before it was synced, still fails the check.
