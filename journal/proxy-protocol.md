# The PROXY protocol: an address that is only shown

**Verdict.** A broker reads a PROXY header from the addresses in `proxies`, if they send one, and shows the client's address in statistics and the log. No decision uses it. **This stands.**

## The problem

[The table of consumers](stuck-consumers.md) names each process by its address. Behind HAProxy or a gateway, every row had the same one.

## The options

None was timed, since the header is read once for each connection, on a greeter's or a door's thread.

| Question | Chosen | The rival, and why not |
|---|---|---|
| Must a listed proxy send the header? | No | The specification says that it must. But then the proxy and all brokers would have to change at the same moment, or brokers would need a second set of ports. |
| Does the address replace the socket's? | It is only shown | Java's workaround holds a lookup by its client's host. A client that left at the proxy's address and came back at its own, as after a reload of the proxy, would not be held, and could skip a message. With an optional header, a client could also escape its share of connections by naming others. |
| Does `haproxy.cfg` send it? | After one line is uncommented | Release 0.1.0 refuses the header, and the upgrade's notes tell operators to take the new file for its metrics. |
| Does the gateway send it? | To the brokers that say in their answer to its check that they list it | Believing every known gateway would need no setting. But the kernel's way adds no header, so any client could write its own. |
| How does a door pass it to another broker's lane? | As a fourth word of its mark, from level 2 on | A header of its own would need every broker among the proxies. |
| The parser | The crate `ppp`, which also builds headers | `proxy-header` would have done too. |

The header is peeked at and then taken exactly, so that TLS and the protocols begin on an untouched stream. A lane must know the address when it meets the socket, so with `proxies` the greeters answer the lanes' ports even without TLS.

## What is left

- A gateway whose kernel forwards still hides its clients, and that is the default on machines. Its table of connections has each client's address, which a report could look up by the port that the broker sees.
- The HTTP port reads no header.
- Callers that have yet to log in are still counted by the proxy's address.

**Tests.** `transport/src/proxy.rs`, and the cases `proxy/clients-own-addresses`, `proxy/only-proxies-name-clients` and `gateway/relay-names-its-clients`.
