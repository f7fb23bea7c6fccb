# An attack with real clients

**Verdict.** An independent attack with stock clients tried deduplication by bytes, times to live and delays, and each defect that it found got a fix and a test. **This is a record; the rule by bytes stands.**

A model that wrote none of the code attacked deduplication, times to live, delays and the topic watcher with the stock clients. The rule
under attack: a send is dropped only if the same bytes are stored under its producer's name, and a client's resend is stored once. The
programs were run by hand and are not in this repository. Each defect has a test of its own.

## Resends

Each client ran 8 to 28 producers at once against three brokers: named and unnamed, batched by time and by key, with each compression,
encrypted, chunked, partitioned, with null values, late schemas, send timeouts, and constant, random and clock IDs. A proxy cut their
connections, swallowed one direction, left the broker's side open, or delivered sends after the client had gone. Meanwhile brokers were
killed singly and in pairs, stopped, paused, and killed with storage paused, and the namespace was unloaded. Every topic was then read
back. The first four rows include one run after the last fix.

| Client | Sends | Proxy faults | Other faults | Resends recognised | Lost | Stored twice |
|---|--:|--:|--:|--:|--:|--:|
| Java 4.2.4 | 1,450,388 | 191 | 69 | 195,139 | 0 | 0 |
| Go 0.21.0 | 1,550,135 | 273 | 97 | 85,041 | 0 | 0 |
| Python 3.13.0 | 643,276 | 246 | 57 | 37,169 | 0 | 0 |
| pulsar-rs 6.9.1 | 296,190 | 1,047 | 89 | 16,861 | 0 | 5,542 |
| The replicator of a real Pulsar 4.2.4 | 184,985 | 246 | 8 | 8,981 | 0 | 0 |
| Java 2.7.5, 2.10.6 and 3.0.7 | 602,987 | 96 | 29 | 23,084 | 0 | 0 |
| Python 3.1.0 | 108,179 | 22 | 6 | 3,405 | 0 | 0 |
| Go 0.11.1 | 1,291,769 | 427 | 57 | 175,283 | 5 | 33 |

- **pulsar-rs** doubled only under a name that the application chose, 5,542 of those 53,447 sends. Promise 6 says so. Its resend has other
  bytes, and we found nothing on the wire that tells it from a second instance's new message.
- **Go 0.11.1** lost and doubled only where every message had the same ID. For the four losses that the proxy traced, no broker had sent
  a receipt: the client took another send's. That release rotates its queue while it resends and receipts arrive, which is the likely cause.
- Java 2.7.5's producer with late schemas spun on a closed connection, and is not counted. One other run of Python 3.1.0 hung, cause unknown.
- The replicator needs its namespace to be created first.

With Pulsar's rule turned on, Java and Go sent 858,103 more. Only IDs that did not rise were dropped. That includes 58% of a Go
producer's messages if it mixes delays with batching, which its application cannot see. A real Pulsar dropped 52% of the same.

## Scripted cases

| Case | Result |
|---|---|
| A producer is away while three namesakes write, one of them idle for 11 s, and every broker is killed twice | 400 of 400, once each |
| 200,000 sends pending without receipts | Stored once |
| 300,000, which is beyond the bound | All stored twice, not only the excess. The metric counted it. |
| Twenty messages with one ID and content, cut after ten; ten times | 84 of 200 taken for resends. The rule allows that. |
| A send times out, and the next has the same ID | Java takes the first's receipt for the second, which is then lost. |
| Go with 300,000 sends pending on one connection | Client and broker each wait for the other to read. With 1,000 for each producer they do not. |
| 71 Java programs: what producers may send, dead-letter and retry topics, key ranges, policies, admin calls | 66 work; see below |
| Pattern consumers over 36 topics that are made, grown, deleted and made anew, also with four kills | `Earliest` missed none of 768. `Latest` missed only topics made anew within about a second of their first creation. |
| 3,000,000 messages on Key_Shared, 99% delayed, with four kills, changing consumers, negative acks and a seek | None early. All 780,000 that fell due came, and came again after the seek. |
| A time to live under an owner whose clock is an hour fast, or slow | The fast one expires what it holds, as documented. For the slow one see below. |

The documents left out rows three to six, or were vague about them, and now state them.

Of the five Java programs, three are refused by name where Pulsar obeys: 90 properties on a producer, a message ID by time, and expiry
up to a position. One failed in the client before it sent anything. A `TableView` of a partitioned topic with null values started
empty, and does the same on Pulsar. In the first of three full runs a retry topic gave 44 dead letters for 40, and a non-persistent
message did not come within a second. Delivery allows both, and we did not find the causes.

## What was found and fixed

1. [The Go client was not recognised](bugs/go-client-not-recognised.md).
2. [One high sequence ID spoiled its name for good](bugs/highest-sequence-id-spoiled-a-name.md).
3. [Pulsar's rule dropped messages after it was turned off](bugs/rule-by-number-outlived-its-policy.md).
4. [Delayed messages with scattered times fell far behind](bugs/overdue-delays-drained-slowly.md).
5. [A broker with a slow clock expired a backlog](bugs/slow-successor-expired-a-backlog.md).

**Wrong guesses.** We expected a pong to overtake the handling of receipts. Java, Go and pulsar-rs take both on one reader, and no run
showed it. We expected a fast clock to stop expiry for good, but the ledgers' closing times heal that. Asking why led to the fifth defect.

## The tests that changed with the new design

Every change to an existing test or simulator check of deduplication and delivery was read. Three had become looser than the rule needs,
and are now tight:

- A receipt needed only a stored message with the same payload. It needs the same bytes again, but for pulsar-rs's publish time.
- Once any fingerprint had been given up, any name could be told too low a last number. A chosen name may now only if memory is short.
- Any name that began with `ll:` counted as generated, and so could be forgotten at its close.

The simulator's random IDs stopped at 2^62, and its Go client announced a version that the real one does not. Both are mended. It still
steps round four cases. Two producers never contend for one name at the same moment, and there are no subjects; scripts cover both. Under
Pulsar's rule it runs only Java, counting in order. And its clients discard the receipts of timed-out sends by count, where real ones go by ID.

## Not tried

The C++ client other than through Python, Node, Flink itself, pulsar-rs before 6.9.1, a secured cluster, a producer that stays away for
six hours, a namespace that fills its memory for producers, and Pulsar's replicated subscriptions, whose markers are refused.
