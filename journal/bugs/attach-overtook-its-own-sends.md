# An attach of Go's client overtook its own sends

**Symptom.** In one of about ten [rounds of faults](../power-cuts.md#the-repeat-on-the-last-build), two resends of a Go producer were stored twice by one owner.
The search found two more forms, one of which also stored messages out of order. That broke promises 6 and 2. Nothing was lost.

**Found by** the Go recorder, and explained by reading the client. A proxy then showed the frames:

```text
connection 2: Producer (reconnection 2), Producer (reconnection 3), Send 1 2 3 4, Send 1 2 3 4
```

**Cause.** We assumed that whatever follows an attach is one pass over the client's pending sends. But Go 0.21 writes requests and sends from two queues, and picks
between them at random. So an attach can overtake up to 256 sends, which we call *stragglers*. When it is answered, the client queues all pending sends again.
That matters whenever a producer attaches twice on one connection:

1. **It is still attached.** A connection that breaks in the middle of an attach is reported twice, so the client reconnects, resends, and at once attaches again.
   The first straggler was new, which ended the comparing, and so its copy was new too. That fits the failed round, whose frames are lost: a broker had just been killed during takeovers, when it holds attaches.
2. **It was evicted**, and the same lane serves it again: after an unload, a refused send or a regained shard. Its sends were dropped until the attach, and later ones were then stored ahead of them.
3. **Its repeated attach times out** while the client's writer is blocked. The client then throws away the producer's receipts, but answers pings, and pongs pass both queues.
   The proxy showed `Pong, Producer, CloseProducer`. We believed the pong, and forgot the fingerprints of sends that the client went on to resend.

**Fix.** All parts apply only to Go's client.

1. A repeated attach leaves the attachment as it is, and is answered behind its receipts. The fingerprints of the next 512 sends are kept, and a send that matches one is dropped, since the first one's receipt serves.
   It might be a *twin*, a new message with the same bytes. So if the next send's ID is not higher, the connection is closed before that is stored; on the next one the client writes each pending send once.
   If it is higher, the client misses the twin's receipt and reconnects by itself. Closing such a producer forgets nothing, because the client also closes an attach that has timed out.
2. A producer that returns on the connection from which it was evicted loses that connection. Nothing tells a straggler behind a gap from a resend whose predecessors have timed out.
   The connection's other producers and consumers must then attach again. A move to another lane costs nothing more than before.
3. For a producer that has reconnected, a pong frees fingerprints only once the client's requests must have been written. Either 128 more commands have come on the connection, or none
   has come by the answer to another ping, sent a whole round of housekeeping later. That second rule assumes that a client which answers pings also runs its writer within those 5 s.
   While stragglers are watched, only the second rule counts. A busy producer keeps up to about 300 more fingerprints, and a quiet one keeps its last for some 15 s longer.
   A paused producer still resumes at the first pong, unless its namespace is overdrawn and no stragglers are watched.

A repeated attach that the lane refuses now also ends the earlier attachment, whose receipts the client would ignore while it answered pings.

**Rejected, without building them.** Closing the connection in the first case too: that interrupts other producers' attaches, each of which is then repeated and closes the next one.
Waiting for a pong before answering the attach: pongs pass both queues.
Ending the doubt after one pong has been believed: the client can still be registered on an old connection, whose end makes it repeat the attach at any later time.
Believing a second pong that follows the first at once: one round trip is too short to be sure that the client's writer has run.

**Wrong guesses.** The first fix, `5465ea3`, dropped a matching send without a receipt. That also dropped a new message with its predecessor's ID, content and millisecond, whose send then hung.
We had feared that closing the connection for every match would never end, but with 100 producers it took only 128 connections instead of 107. So `388b2ed` did that, and the fear was right.
With `-producers 2000 -pending 20 -size 2000`, changed to cut only for the first 3 s, the broker closed 11 more connections, until the load ended 37 s later. Each close interrupted some 850 attaches, whose repeats caused the next.
Now the same run closes none, through 1,999 repeated attaches, and stores 529,456 messages instead of 247,853.

That fix also counted no receipt as read while stragglers were watched. In an overdrawn namespace that paused a producer at its 65th send, although it answered every ping.
If all its pongs had been believed, nothing was left to ping it about, and it waited for ever. On a shared connection it waited for a silence that never came. A reviewer's tests found both.
Now receipts stay unread only beyond 1,024 fingerprints in doubt.

An early reproduction showed 1,256 repeated attaches and no duplicate. Its lookups shared the producers' connection, so the queue had drained by the time of the attach.

**Figures.** [The program `reattach`](../../tests/cases/reattach), for 30 s each. In all four runs after the first fix, the client still wrote copies: 1,201 of them.

| Options | Sent at `fc0b5f3` | Stored twice | Out of order | Sent at `5465ea3` | Stored twice or out of order |
|---|--:|--:|--:|--:|--:|
| None | 749 | 55 | 0 | 1,142 | 0 |
| `-producers 100 -pending 10 -size 2000` | 141,930 | 275 | 0 | 145,147 | 0 |
| `-unload ADDRESS` | 1,040 | 36 | 13 | 1,264 | 0 |
| `-unload ADDRESS -producers 20 -pending 30 -size 200000` | 23,909 | 772 | 399 | 27,116 | 0 |

With `-stall 1s -producers 1 -pending 100 -size 400000`, attaches time out. At `5465ea3`, 522 of 1,262 messages were stored twice. Now none of 463 is, through nine timeouts.
The first three rows above still give none.

**What remains.** A copy still costs the connection if the next sequence ID is no higher, since it may be a twin, which would take the next receipt for its own. So the cycle of closes above can still
hold up thousands of producers whose IDs do not rise (`known_issue_a_copy_costs_go_no_connection_although_its_sequence_ids_do_not_rise`). The simulator's clients still write in order.
The second and third parts of the fix are stalls of their own, which `known_issue_a_topic_that_moves_back_costs_go_no_connection` and
`known_issue_a_paused_producer_of_gos_goes_on_soon_in_an_overdrawn_namespace` show. Without them, messages would be stored twice or out of order.

Five unloads among a client's 60 topics made 105 producers reconnect, against 5 on Pulsar. An unload keeps the topic on its lane, so it now leaves a Go producer attached unless that has its connection to itself.
After a send that a stuck shard has refused, the producer may now return on its connection, if its first send has that one's sequence ID and checksum. Sends keep their order, so no straggler can follow it.
Any other first send closes the connection, as does a return after a repeated attach, or after a dropped send with the same ID. A straggler that is the refused send's only twin would still pass, but closing the connection put twins under the promises' exception too.
A second port for each lane was not built: the client looks its topic up again after one refused attach, and so comes back to the first.

**Tried, and undone.** We let a paused producer go on at its first pong in an overdrawn namespace too. That ended its wait, but each return then left 64 more fingerprints in doubt, and after a few
bursts its attach was refused for lack of memory (`a_paused_producer_goes_on_in_an_overdrawn_namespace`). So the wait became a lock-out that lasts as long as the overdraft. To let it back in all the same
would leave that memory without a bound, and to forget the fingerprints could store its messages twice.

**Tests.** `crates/core/pulsar/src/tests/stragglers.rs`.

## Why the hang-up stays

A topic often moves back, as when the balancer has moved it to a broker that then dies or restarts. We looked for proof that no straggler is left by then, and found none. None of these was built.

| Idea | Why not |
|---|---|
| Forget the eviction after some seconds and a pong. | It is a guess by a timer. A producer goes on writing to its old connection until it has noticed the eviction, and an older release can be stuck in a request for a schema meanwhile. |
| Hold the attach until 256 more sends have come on the connection, which is the length of the client's queue. | That is a proof, but only a connection with thousands of sends a second would give it sooner than a new connection does. |
| Name another address for the same lane, by the shard's epoch, so that the client opens another connection. | Every client would have several connections to each lane, and smaller packets, all the time. |

## A pause cost the whole connection

A producer that was paused for its unread receipts lost its connection at each return. In one simulated run of about 20,000, with room for a single receipt, each invoice of a Go worker's thus disconnected its Failover consumer too, and billing got almost nothing done.
Such a producer has a known first send to repeat, just as one that was refused for want of room has, so it now keeps its connection if it begins with that one. `a_paused_producer_keeps_its_connection_unless_a_straggler_may_be_left` shows both outcomes.
