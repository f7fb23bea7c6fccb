# Telling a resend from a new send

**Verdict.** A send is dropped only if the same bytes are stored under its producer's name.
The rule by bytes stands. What this file says of memory, of forgetting names, and of the checker's excuses is superseded by
[what producers' names may cost](producer-names.md).

**Problem.** A client whose connection breaks sends again all that has no receipt, and some of that is already stored. We first judged
this by sequence numbers, as Pulsar does when asked to. Each client that broke the assumption got an exception: sends in doubt were held,
numbers were trusted by the client's make, restarts were guessed. An independent audit then lost acknowledged messages with
[ordinary programs and no fault](bugs/numbers-dropped-new-messages.md). An application may choose any number, so no exception could help.

**The rule now.** A send is dropped only if the same bytes are stored under its producer's name. Each name keeps a *fingerprint* of
each entry until its producer has shown that it read the receipt. The code is in `crates/core/topics/src/deduplication/`.

## Are a resend's bytes the same?

We read each client's source, and `tests/scenarios/deduplication.rs` makes each of the first four resend.

| Client | What it resends |
|---|---|
| Java | The buffer that it first wrote. A message that waited for its schema's version is laid out once, before it is first sent. (Read in an older release's source.) |
| Go | The buffer that it first wrote. |
| C++ and Python | The same metadata, serialised again, and the same payload. |
| pulsar-rs 6.9.1 | The same, **with a new publish time**. |
| Pulsar's replicator | It is a Java producer, but each message has its origin's name and number. The tests imitate it, and [the real one was run by hand](attack-with-real-clients.md). |

None batches, compresses or encrypts again. All resend in order, and before anything new.

**A wrong guess** was that all five are alike. The audit's prototype passed its pulsar-rs case only because a script played that client.
Leaving the time out for everyone would drop a restarted program's first "online". So it is left out only under a name that was generated
for pulsar-rs, which has one producer and never repeats a number. The name's prefix says so, and any successor can tell.
Under a chosen name, a pulsar-rs resend is stored twice. We looked for more evidence: that client never counts its reconnections, and
its producer IDs restart with the process. "The first number is not zero" fails when two instances share a name. It would have been one
more guess that can lose a message.

## Which sends are compared

A new message can have the very bytes of an old one: the same ID, payload and millisecond. It is stored whenever anything shows that it is new.

- Only an attachment's first sends are compared, and the first that is not found ends the comparing.
- Each is looked for beyond the last match. So *n* identical entries excuse *n* sends, and all of an attachment's lookups together pass over
  the list once. A hash index would have cost every message an insertion and a removal, to speed up what happens once for each attach.
- A producer of an official client that says it has never reconnected has nothing to resend. Nor has any client's, after a close.

## When a fingerprint goes

A client reads in order, so a pong shows that it has read every receipt before the ping. A producer is pinged after 32 receipts, or when it
has gone quiet. Pongs carry no number, so each connection's pings are counted. A pong removes only that attachment's entries, because
another instance with the same name may still come back.

**A second wrong guess** was that a close is such evidence too. It is for the official clients, once they have sent something. But they
also close an attach that timed out, and pulsar-rs closes before it reconnects. So other clients' fingerprints outlive a close.

What nobody comes back for goes after six to twelve hours. Namespaces share 96 MiB a lane, and one that is over its share gives up only
its own. Both are counted, and can only store a message twice.

## What it costs

`pulsar/src/tests/costs.rs` runs one shard against a log in memory, with messages of 256 bytes. Instructions are callgrind's, and include
the test's rig. Other work landed meanwhile, so each design stands below the code that it was built on.

A usual shard: 126 producers on 49 topics, 1,465 messages a second, for five minutes. That is one of 1,024 at 1.5 million a second.

| Design | State bytes a message | Memory | Read at a takeover | Instructions a message |
|---|---|---|---|---|
| Numbers (`89e4350`) | 27.6 | 28 KB | 41 KB | 5,015 |
| … the audit's prototype: CRCs, never pruned | 27.1 | 8,282 KB | 3,607 KB | 5,443 |
| Numbers (`1f39adc`) | 37.5 | 28 KB | 85 KB | 6,082 |
| … **fingerprints in the state ledger** (`e4f6a61`) | 34.3 | 191 KB | 123 KB | 8,707 |
| … fingerprints recomputed from the tail (`cc9f9b6`) | 21.1 | 191 KB | 1,236 KB | 8,076 |

One producer that sends 200,000 messages a second, for two seconds:

| Design | State bytes a message | Memory | Read at a takeover | Instructions a message |
|---|---|---|---|---|
| Numbers (`89e4350`) | 0.0 | 0.3 KB | 2,265 KB | 3,233 |
| … the prototype | 7.6 | 525 KB | 2,779 KB | 3,449 |
| Numbers (`1f39adc`) | 0.0 | 0.3 KB | 2,265 KB | 3,529 |
| … **in the state ledger** | 0.2 | 9 KB | 2,344 KB | 5,220 |
| … recomputed | 0.0 | 9 KB | 2,453 KB | 4,877 |

A busy producer's fingerprints are mostly gone before a checkpoint would write them. The prototype's lists were still growing, to 33 MB a shard.
It was a patch, and is not in this history.

| Design | Of the audit's 21 programs that publish | Lost | Stored twice |
|---|---|---|---|
| Numbers | 1 passes | up to 988 of 1,000 | up to 20 of 20 |
| The prototype | 20 pass; one is refused for good | none | none |
| In the state ledger | 21 pass | none | none |

The first two rows are the audit's figures. The recomputing rival was only measured for cost.

**Why the state ledger.** Recomputing saves 13 bytes a message, but a takeover reads ten times as much, and that grows with the size of
messages. The rival also shows the best case. One producer that never answers a ping, or never comes back, would make every successor read its
topic from that point on, and would have to hold up retention. A takeover's stall matters more than those bytes.

**Why SipHash-1-3.** It takes 840 of the 1,700 added instructions. With a secret key for each topic, nobody can make up a message that has
another's fingerprint. A CRC can be steered to any value, and the fast unkeyed hashes make no such promise; they were only reasoned about. By
chance, a new message that comes first after an attach matches one of a name's 32 fingerprints once in 6 × 10^17 times.

## Entries that do not say who sent them

A successor recomputes the fingerprints of the last 80 ms, and only the entry's metadata names its producer. A forwarded message names its
origin. Such entries go to one list for the topic, which forwarding producers search beside their own. Holding a forwarder's first send
until the state ledger knows of it was the alternative, by reasoning only; nothing else holds a send any more.

## Names and numbers

A generated name is [random](bugs/generated-names-collided.md), and any name [belongs to its token's subject](bugs/stolen-name.md).

Pulsar's rule by number remains as a policy, since connectors that use offsets as IDs count on it. It skips chunks, because other messages
pass between the chunks of one. A new producer is told the highest stored number with the policy off too, where Pulsar says -1. Its IDs then
keep rising from run to run, which makes identical bytes rarer, and lets the policy be turned on at any time.

## Checks

The simulator's clients now use clock, random and constant IDs, repeat the very bytes of a message, forward others' messages, and take turns
under one name with sends outstanding. Its checker allows a duplicate's receipt only by the rule above, and a second copy only after a broker
has counted a lost fingerprint, or from pulsar-rs under a chosen name. 40,000 seeds passed. Eleven planted bugs each fail within 150 seeds.
