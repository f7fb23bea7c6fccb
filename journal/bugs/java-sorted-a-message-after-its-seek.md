# Java's client took a message from before its seek for one from after it

**How it showed.** A consumer of two partitions with a backlog sought back as soon as it had subscribed, and 17 of 20 replays missed or repeated a message. With release 2.10, a lone reader
that sought to an ID got another message first in 3 of 182 seeks. It needed no fault.

**Cause.** The client reads on one thread and [sorts on another](java-skipped-messages-at-a-move.md). It empties its queue when the seek is answered, but not what the second thread has yet to sort.
Such a message then reaches the application. A consumer that is not durable also names it as its start when it subscribes again, and so discards it in the replay.
A lone consumer of a later release empties its queue again 100 ms later, and so has that much grace.

**Fix.** If a Java consumer that seeks has anything unacked, its subscription sends nothing more, and the seek waits until 200 ms after the last delivery. The eviction waits too. If only the answer did, the client
would reconnect first, and the answer would empty a queue of the right messages.

**What is left.** A client that is more than 200 ms behind still meets the race. Its application waits for the seek and so acks nothing, and nothing else that it sends has passed through that thread.
A longer wait would use up [the time that the other partitions allow](java-dropped-messages-during-its-seek.md).
On an overloaded machine the case below has failed once since, in 1 of its 20 replays. The build before the fix failed 16 of 20 there.
We then timed each message as the client sorted it, with four clients on four busy cores. Seven of 80 replays failed. In each of them the client was still sorting messages from before the seek
over 200 ms after it had begun to seek, and the application got those first. Four were a client's first replay, when its code is not yet compiled.

A consumer of several topics or partitions has a second race, which no wait can close. It empties its common queue only as the seek begins, and the sorting thread may have checked for a seek just before and add its message just after.
That message is in the application's queue before the broker has read the seek, and no command of a broker's empties that queue. With `c2a6fd2` it happened in one of 2,154 seeks of readers that had just taken a message.
In newly started clients on an overloaded machine, one race or the other struck 3 of 162 readers with `c2a6fd2`, and 4 of 162 since. Each got older messages first, and then the whole replay.

**Cost.** Such a seek takes up to 200 ms longer. A reader that does nothing but seek and read one message manages three seeks a second, and not nine.

**Tests.** `javas_seek_waits_until_it_can_have_sorted_what_it_was_sent`, and the case `topics/java-seeks-a-backlog`, which needs a machine that is not overloaded.
`topics/java-seeks-while-it-sorts` and `topics/java-seeks-as-it-queues` hold the client up, and are expected to fail.
