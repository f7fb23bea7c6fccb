# Clients that return all at once

**Verdict.** Greeter threads do TLS handshakes and check tokens, on cheap curves. Attaches with one schema share their question to etcd, and busy topics hear of a new owner first. **This stands,**
but it is not enough: busy topics were not back in 0.3 s, and no run has shown that the others keep the gate. Repeat with `make drills DRILLS=returning-vehicles`.

**Problem.** A lost zone sends each lane 12,500 vehicles, and a TLS connection cost its lane 2.75 ms. That is worse than slow. Clients give up while they wait, and the lane still shook hands with each closed socket,
so the next ones gave up too. With a keep-alive of 1 s, 2,500 sockets never attached to `f7f19423`, whose lane spent 7.5 s on them. They now attach in 1.0 s, and return in 0.53 s.
We first took that for a regression. The old cost is enough to explain it, but we did not get the same run out of `dafac1f`.

**Roofline.** One X25519 exchange, a P-256 signature, an Ed25519 check and about ten system calls are some 200 µs. A greeter took 234 µs on a busy machine. So 12,500 need 3 s of one core, and a lane has two greeters.

## Curves

`rustls` picks P-384 whenever both sides have it, even if the caller has to send its hello again, and `rcgen` makes keys on it. `ring` has no fast code for that curve.

| Option | Outcome |
|---|---|
| Keys on P-256 alone | 2,750 µs fell to 1,950, in the design's probe. |
| And no P-384 for the exchange | 480 µs in that probe. It would lock out a client that has no other. |
| **Read the hello, and give the caller the first of its own choices** | Chosen. Whoever wants P-384 lists it first, and a host may still have a key on it. |
| `aws-lc-rs` in place of `ring` | Not tried. It has a faster P-384 and a post-quantum exchange, and is a large C library to build. |
| Session tickets | Removed. A crowd comes from another broker, whose tickets are of no use, and only 256 were kept. |

This is a trade: 128 bits of strength for 192, and the source of `rustls` calls P-256 and X25519 "weakened" without saying why. The tokens' Ed25519 is no stronger. If that ever matters, `aws-lc-rs` is the way.

## Greeters

Every greeter listens on every lane's port, since lookups all come to the first. It hands over a socket whose first command is whole, with its verdict on the token. The lane stays the only judge:
it uses that verdict only for the same bytes, and checks the key and the time again. So a socket with a bad token does reach a lane, to be refused and counted as before. The door passes its verdict on in the same way.

**A wrong guess:** that a greeter could finish all its handshakes before it accepted again. Stragglers came after one and after two seconds more, which suggests repeated SYNs behind a full queue. It now accepts after every 32 reads.

## Schemas

| Option | Outcome |
|---|---|
| An admission for each attach | 40 µs of etcd each, or 27 s for a zone. |
| Lanes remember a feed's versions under the limits' lease | Not built. Deleting a schema would have to outwait the lease, and topics with schemas of their own would gain nothing. |
| **Attaches to known topics share one question, up to 256** | Chosen. It takes three reads for a feed's sources, and otherwise one for each hundred. Nothing can be stale. |

So etcd is still asked, about 150 times for 12,500 vehicles that come at once, and a client with a schema still cannot attach while etcd is down.

## The head start

Owners publish the ten busiest topics of each shard with 256 or more, which housekeeping knew already. For 150 ms after a change of owner, other lookups wait, except those of feeds. Smaller shards are left alone,
because their crowd is through sooner than that. Its gain by itself was not measured.

## Figures

One run each on a quiet machine, with 5,900 vehicles moving. Its limit of 20,000 open files allowed no more.

| Messages a second | Last shard loaded | Busy topics and feeds | All | Others' p99 |
|--:|--:|--:|--:|--:|
| 10,000 | 0.30 s | 0.45 s | 2.85 s | 81 ms |
| 28,800 | 0.73 s | 1.16 s | 3.04 s | 155 ms |

Loading is what busy topics wait for, and it grows with the rate, since a flush took only 32 topics' tails. It now takes 256 small ones. The others were timed by the threads that also shook hands, whose own lag was 46 ms,
so the drill now has a second generator. **These figures are from before those changes, the smaller batches and the greeters' last.**
`bench` shares its sockets for lookups. A vehicle that has to open one too brings two handshakes.

No test is expected to fail for these stalls, since only a timed run with thousands of clients shows them.
