# A broker that clients could not reach attracted shards

**Symptom.** A third broker with a mistyped `advertise` ended up with all 96 topics of a test, and all of them stalled. A firewall before one broker's client port stalled half.

**Cause.** The broker was well by every sign that the cluster looked at. It had no load, so the balancer gave it more.

**Fix.** Each lane reports where its lookups have just sent clients, and when a client last came to it for more than a lookup. A broker that has heard no client for four seconds
asks the others at `/vantage`. If clients are still being sent to it at seven looks, it marks itself as leaving (`broker/src/unreached.rs`). That takes an heir which is not in
doubt itself, and a broker stays in doubt until a client has reached it. So they never all stand aside, and shards do not go back and forth between two that nobody reaches.

Two other designs lost. *Joining only after a call to its own address* keeps out a broker behind a translated address, and sees no firewall that stands before the clients alone.
*Letting the balancer judge by which shards fall quiet* needs eight busy shards and a new stored format, and is only likely to be right.

**Cost.** The topics still stall for about a quarter of a minute, and for as long as their clients then back off. They do so again at each trial: after two minutes, eight, 32,
and then hourly, or only hourly while the broker cannot reach itself. A broker without clients makes up to four HTTP calls a second. A broker that even one client uses
is not judged, so a firewall that bars only some clients or some lanes is not noticed. Neither are clients that look topics up over HTTP.
With TLS and behind the shipped proxy, the stalls were 24 to 29 s. One producer of Go's needed a new connection at its return, which doubled its backoff, and its sends timed out.
[A caller that only looks topics up](lookups-alone-emptied-brokers.md) can be taken for a barred client.

**Test.** Those in `unreached.rs`, the last in `pulsar/tests/lookups.rs`, and the cases `hangs/mistyped-address`, `hangs/firewalled-broker` and
`hangs/firewall-before-the-clients`. In the last, default clients stalled for 25 to 29 s. `hangs/every-address-mistyped` shows that no broker stands aside if all are equally badly off.

`known_issue_a_broker_that_only_some_clients_reach_stands_aside` is expected to fail.
