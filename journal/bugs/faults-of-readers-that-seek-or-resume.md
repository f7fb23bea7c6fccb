# Faults of readers that seek or resume

Random sequences of sends, reads, seeks and unloads were run against a model, with the clients for Go, Java and Python. These were left. Each begins inside the client.

## Java's reader of partitions swaps messages after a seek

**How it showed.** In 3 of 600 sequences a reader or a consumer of a partitioned topic got two neighbours in the wrong order, as at `e6206ed`. Each had sought, and had a queue of three or fewer.
One replay of 20,000 messages after one seek kept its order, also with the default queue.

**Cause, by reading.** The client moves each partition's messages to a common queue in a loop. Every seek starts another such loop, and leaves the one that is waiting. Two of them then take turns in no fixed order.

**Why no broker can mend it.** The broker sends these messages in order on one connection, and the client swaps them after it has read them. To send one message for each ack would not help, since a batch is one entry.
Nor can it end the older loop. One that waits for a message would end if that came during the seek. But one that has paused at a full queue waits only for the application, and a single batch can fill the queue.

**Test.** `topics/java-reader-of-partitions-keeps-its-order-after-seeks` is expected to fail, by chance.

## Python's reader of a partition says that a message is available after the last

**How it showed.** A producer was opened on `orders-partition-0` itself. A reader began after its last receipt, was told that a message was available, and waited for it. It was the same at `e6206ed`.

**Cause.** Such a receipt has no partition in its ID, and the broker's last ID has one, as in Pulsar. The client takes two IDs that differ only in that for unequal, and whichever is not less for greater.

**Why no broker can mend it.** The subscribe names neither the partition of the start nor whether it is inclusive, and the client overwrites the partition of a receipt. An answer without the partition would give the same wrong answer to every
reader that resumes from a consumer's or a partitioned producer's ID, which is the usual way. A lower ID would make an inclusive reader stop before its first message.

**Test.** `topics/reader-asks-after-an-id-without-its-partition` is expected to fail.

## Go's reader forgets a seek to an ID that follows a seek to a time

**How it showed.** In 2 of 2,000 sequences, and in one of two runs of its case, a reader sought to a time, at once sought to a message inside a batch, and then called `HasNext`. It got earlier messages first.

**Cause.** The client remembers the seek to a time until the next `HasNext`, which then replaces its start with the entry before the cursor. That start was all that made it discard the batch's first messages, and if it subscribes once more, it names that earlier entry.

**Two attempts that were undone.** Inclusive and other readers sought to the middle of the second or the last of three batches.

- *Marking the batch's first messages as acked at the seek.* The replay was still wrong in 192 of 237 rounds. The reader [subscribes twice](go-subscribed-twice.md), its second subscribe makes the subscription anew without those marks, and it may name the earlier entry.
- *Answering that `HasNext` with the sought ID as the cursor*, whose index the client does keep. That was right in 230 of 232 rounds for three of the four kinds. But a reader that is not inclusive and had sought into the last batch was told
  that nothing followed, in all 171 rounds, and so missed a message.

**Fix, for most.** The second attempt is kept wherever its answer is right: if the sought entry is not the topic's last, or the sought message is the very last (`last_id_of` in `operations/acknowledge.rs`). The owner keeps the seek's index with the reader's place, until its next seek or start.
Go's client reads the cursor for nothing else, so it need not be known whether it has sought to a time. Stock readers, inclusive or not, sought to five places among plain or batched messages. Before, 110 of 480 replays were wrong. Now 13 were, all from the middle of the last batch.

**Cost.** A seek and a last ID that pass between brokers each have one more optional field, which an older broker passes over. The index is not saved, so a move between the seek and `HasNext` brings the fault back for that seek.

**Why no broker can mend it wholly.** That `HasNext` says yes to a reader that is not inclusive only if the cursor's entry is before the last. So in the last batch such a reader must be given a start before that batch, and then keeps the message that it has sought to,
unless the broker leaves that out. An inclusive reader sends the same bytes, and would lose it.

**Tests.** `gos_reader_is_told_the_message_that_it_has_sought_to_as_its_cursor` and `topics/go-reader-seeks-twice`. `topics/go-reader-seeks-twice-into-the-last-batch` is expected to fail, by chance, and `known_issue_gos_reader_is_told_the_message_that_it_has_sought_to_after_a_move` always.

## Go's `HasNext` is true just after a seek to the last message

**How it showed.** A reader that was not inclusive sought to the topic's last message and was at once told that another followed. `Next` then waited. Nothing is lost.

**Cause.** The client takes the sought ID for its start only when it reconnects. Until then it compares the last ID with its old start, and asks no broker if the last ID that it remembers is above that. So no broker can mend it, and no fix was tried.

**Test.** `topics/go-has-next-after-a-seek` is expected to fail, by chance.

## Go's `HasNext` is false for a reader of the latest until it has taken a message

**How it showed.** Every reader that began after the latest message, and asked before its first `Next`, was told that there was none, however many had come. It was the same at `e6206ed`.

**Cause.** Until it has taken a message, the client asks whether the topic's last ID is above its start. That start is the marker for the latest, whose ledger and entry are the largest numbers that an ID can hold.

**Why no broker can mend it.** No true ID is above that marker. The client keeps the answer that it was given, so one that was made to look larger would keep `HasNext` true for ever.
The client does lower its start at a reconnection, to just before the head of its queue, while it holds one more entry apart. For that to pass over nothing, the entry in its hand must be a copy of the head, or one from before the start.
A `Next` at that moment would return it, and the broker cannot see whether one is waiting.

**Test.** `topics/go-has-next-at-latest` is expected to fail.

## Python's reader of partitions keeps a message from before its seek

**How it showed.** Readers of a partitioned topic took a message, and sought to the earliest while the others were still arriving. For 6 in 100, `has_message_available` then stayed true after the last message. On an overloaded machine
6 of 4,678 began in the middle and never got the earlier messages. Both happened at `e6206ed` too, and neither without partitions.

**Cause, by reading.** One thread moves each partition's messages to a common queue, and then adds their size to a count. The seek empties that queue and zeroes the count, without waiting for that thread. If the size is added afterwards, the count never returns to zero,
and `has_message_available` goes by it. If the message itself is added afterwards, the application gets it first. A reader acks it cumulatively, and the client then discards the replay up to there.

**Why no broker can mend it.** The race begins before the seek is sent, with a message that was rightly delivered, and an application may seek at any time. No command takes a message out of the common queue or changes the count.

**Test.** `topics/python-seeks-partitions` is expected to fail, by chance.

## Go's consumer gets messages from before a seek that crosses its reconnection

**How it showed.** A Shared consumer sought back just after an unload, and first got messages from its old place, and then the whole replay. That happened in about 650 of 7,000 such seeks, and as often at `e6206ed`.

**Cause, by reading.** A seek stops the flow of messages to the application, empties the application's channel, and waits its turn behind a reconnection. But the start of any reconnection lets that flow go on. So what is delivered between the subscribe and the seek reaches
the channel, which is not emptied again. Other consumers are sent nothing [for 100 ms after they return](early-permits-brought-dropped-messages.md), and none of 365 seeks of an Exclusive one failed. If its seek takes longer to be carried out, it meets the same race,
and a cumulative ack of such a message can then pass over the replay.

**An attempt that was undone.** Shared consumers were given the same wait. It left 2 failures in 3,590 seeks, so it only narrows the race. It would delay every Shared consumer of Go's at each move, whether it seeks or not, although these get unacked messages again after a reconnection anyway.

**Why no broker can mend it wholly.** Until its seek arrives, such a consumer sends what any returning one does. A wait that ends is too short for some run.

**Test.** `topics/go-seeks-while-it-reconnects` is expected to fail, by chance.
