# Telling pattern consumers of new topics, in time

**Verdict.** Java's pattern consumers are told of a new topic at once, and its first producers wait up to a second for them. **This stands.**

**Problem.** A pattern consumer found a new topic at its next poll, and its subscription then began at the latest message. An
independent audit got 127 of 700 messages.

## What the Java client does

We read version 4.2.4. It looks its pattern up as if it were a topic, and opens a watcher on that broker. It takes the first answer
as the whole list, unless that has the hash of its own. It takes each later notice as names to add and remove, ignores those that it has,
and wants each partition under its own name. After a reconnection it opens the watcher again, and it goes on polling in any case.
So repeated notices are harmless, and the hash of a notice may be empty. We do not offer the flag for reconciling through the watcher,
since the poll does the same.

## The watcher

A lane keeps only a watcher's pattern and a revision, and asks the catalogue what has changed since. The catalogue follows a namespace
in etcd while someone asks, and keeps its last 128 KiB of changes. An answer that is lost, or that a client has no room for, is asked for
again. We only reasoned about the two alternatives. Putting topics under the prefix that all brokers follow would make each hold every
name in the cluster. Keeping each watcher's list would give exact deletions after a gap, for up to 5 MiB a watcher.

To have one ordered stream, a partitioned topic now has a record beside the plain ones, as well as the one that brokers follow.

## The race that remains

The producer whose attach creates the topic can publish at once, while the consumer has a notice, a lookup and a subscribe still to
come. We guessed that this would lose a message now and then. In fact it hit nearly every topic. One Java client created 30 topics in
turn and sent 100 messages to each, waiting for every receipt; another had the pattern. The machine was busy, which affects the
second row most.

| Design | Delivered of 3,000, in two runs | Topics that were whole |
|---|---|---|
| No watcher | Whatever follows the next poll | |
| The watcher alone, at `Latest` (fdb06b2) | 2,739 and 2,781 | 1 and 2 of 30 |
| The watcher alone, at `Earliest` (one run) | 3,000 | 30 |
| **The watcher and a head start, at `Latest`** (ab7cbd5) | 3,000 and 3,000 | 30 and 30 |

The second row is Pulsar's design, as far as its protocol and client show: nothing in them ties a Subscribe to a notice. We did not
measure Pulsar.

*Starting such a subscription at the topic's beginning* was the obvious cure, and was only reasoned about. A watcher does not name its
subscription, and the Subscribe comes on another connection to another broker. The owner would have to guess from the topic's age and
the Subscribe's flags, and would then give old messages to a consumer that had really started later and asked for none.

**A head start** needs no guess about what to deliver. Each broker keeps, on its lease, how many watchers it has for each pattern. When a
topic is new to its shard, the owner reads those counts along with the admission, and holds producers until so many consumers have
attached, for at most a second. A wrong count costs that second, or brings back the race, and can never change what a subscription is
owed. It does not help a consumer that is slow or reconnecting, or one that polls, so the documents still say to use `Earliest` to be sure.
