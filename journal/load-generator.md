# The load generator, and checking every message in bounded memory

**Verdict.** The load generator checks every message in bounded memory, and times each from when it was due. **This stands.**

**Problem.** [The auditor](../tools/audit) uses the Java client and records everything: about a core for 8,000 messages a
second, and 0.5 KB for each message. Five minutes of Harbormesh is 450 million messages. We needed a generator that
is never what is measured, and that still checks each message, because a speed figure from an unchecked run is
worth nothing.

## Checking

| Option | Memory | Outcome |
|---|---|---|
| Record the history, and judge it afterwards | grows with the run | rejected by reasoning |
| Keep each message until every subscription has had it | grows with the backlog, which the catch-up test makes larger than memory on purpose | rejected by reasoning |
| Only a next-expected number for each producer | constant | rejected by reasoning: it cannot tell a redelivery from a duplicate, nor follow a Shared subscription |
| **Two sets of ranges and a digest** | grows with ledgers and holes | built |

Each subscription keeps the sequence numbers that it has seen and, apart from them, the ids. Both collapse to a few
ranges. New to both is a first delivery, and new to neither is a redelivery. A known message under a new id is a
duplicate; a new message under a known id is a reused id. What the sets cannot show, that a message has the *same* id
in its receipt and in each subscription, a sum of hashes shows whenever a subscription has caught up.

Payloads are a random stream drawn from their own stamp and a secret of the run. So every byte is compared with
nothing stored, and a pending message is about 80 bytes, because a resend makes it again.

**What it does not see.** A *re*delivery that swaps the ids of two messages which were both seen before passes
(the read-back finds it if it lasts). A mismatch of digests names the topic and not the message. The read-back may be
served from a broker's cache; kill the brokers near the end of a run to make it come from disk. And when patience
runs out, "lost" means "did not come", which a cluster that is still down also causes.

**That the checks can fail** is shown twice: by doctored histories for each rule, and by a stub broker that cheats in
five ways. The first real catch came unplanned. With a broker of Pulsar 4.2.4 killed at 2,000 messages a second, it
reported 704 messages delivered again after their acks had been confirmed, as reading Pulsar's source had predicted.
The same cluster passed every check while nothing was killed.

## Timing

Latency runs from when a message was due, on a Poisson schedule that never looks at the cluster. `epoll_wait` counts
in whole milliseconds, which would add up to 1 ms to a publish that should take less than that. Spinning would take
cores from the servers on a shared machine. So a thread sleeps in `ppoll` on the epoll descriptor when the next send
is under a millisecond away: a median send lag of 0.12 ms, for one more system call. The lag is reported, and is
included in every latency.

A thread owns whole topics, with their producers and consumers. Nothing is shared for each message, and both ends of
a latency are read from one clock, also when the generator runs on many machines. The price is that one topic cannot
be driven by more than one thread.

## Its own ceiling

With a thread for each 20,000 messages a second, sends ran 0.7 to 1.0 ms late at the 99th percentile, at 150,000 and 200,000 a second
on an otherwise idle machine. Two and a half times as many threads changed neither the servers' cost nor their latency by more than the runs differ,
so the generator is not what those figures measure. It has driven and checked 400,000 a second. One thread, on one topic, manages 200,000 with
sends 1.8 ms late. `cargo run -p load-generator --example ceiling` is a broker that does next to nothing, for finding the limit on another machine.
