# Faults of readers that seek or resume

Random sequences of sends, reads, seeks and unloads were run against a model, with the clients for Go, Java and Python. These four were left. Each is decided inside the client.

## Java's reader of partitions swaps messages after a seek

**How it showed.** In 3 of 600 sequences a reader or a consumer of a partitioned topic got two neighbours in the wrong order, as at `e6206ed`. Each had sought, and had a queue of three or fewer.
One replay of 20,000 messages after one seek kept its order, also with the default queue.

**Cause, by reading.** The client moves each partition's messages to a common queue in a loop. Every seek starts another such loop, and leaves the one that is waiting. Two of them then take turns in no fixed order.

**Why no broker can mend it.** The broker sends these messages in order on one connection, and the client swaps them after it has read them. To send one message for each ack would not help, since a batch is one entry.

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

**Why it stays.** The start that the client takes from the answer is a whole entry, so the index is lost whatever the broker says. A broker could instead mark the batch's first messages as acked, but Go's client
then [never acks the rest](a-begun-batch-was-never-acked.md) unless it acks by index. That was not tried.

**Test.** `topics/go-reader-seeks-twice` is expected to fail, by chance.

## Go's `HasNext` is false for a reader of the latest until it has taken a message

**How it showed.** Every reader that began after the latest message, and asked before its first `Next`, was told that there was none, however many had come. It was the same at `e6206ed`.

**Cause.** Until it has taken a message, the client asks whether the topic's last ID is above its start. That start is the marker for the latest, whose ledger and entry are the largest numbers that an ID can hold.

**Why no broker can mend it.** No true ID is above that marker. The client keeps the answer that it was given, so one that was made to look larger would keep `HasNext` true for ever.

**Test.** `topics/go-has-next-at-latest` is expected to fail.
