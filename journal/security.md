# Security: rights in the token, credentials for the whole process

**Verdict.** A token carries its rights, so a broker decides without etcd. A process has one set of credentials for all its ports. **This stands,** and [a provider's claims and grants](logins.md) can now add rights.

## Where rights are kept

| Option | Verdict |
|---|---|
| Pulsar's way: the token names a role, and the metadata store lists each role's rights | Not built. Attaching would depend on a watch being current, so a broker that is cut off from etcd would have to guess or refuse. It also needs an API to grant, and a first superuser. |
| **The token lists its rights** | Chosen. A broker decides from the token and a public key. |

The price is that one token cannot be revoked; only its key can. So every token must expire, and retiring a key closes its
connections within two seconds. Existing Pulsar tokens must be issued anew, though clients send them the same way.

Keys are Ed25519, not a shared secret, so that a broker that is broken into cannot make tokens.

## Where the check is made

Only commands that name a topic or a namespace are judged, before the lane sees them (`pulsar/src/authorisation.rs`). A send or an ack names a producer or a
consumer, which exists only if its attach was allowed. So the lane and the simulator know nothing of security, and with security off
the path of a message pays one untaken branch for each frame.

A renewed token with fewer rights closes the connection, rather than having the broker remember what was attached under which right.

## Credentials are ambient, on purpose

Our style is against global state. But nine places open a port or a connection (lanes, storage, repair, three kinds of HTTP, etcd's
client, etcd itself, the tools), and a parameter that one of them leaves out is a silent hole. A process is one node with one
identity, so the credentials are installed once, and the `net` crate consults them wherever it makes a socket. The cost shows in the
tests: those of security need a process of their own.

## TLS under the same event loop

The loop saves a system call on each read and write by taking "short" to mean "the kernel has no more". A TLS library's buffers break
that, so `transport/src/tls.rs` restores it: it reads until the kernel is empty, and reports ciphertext that is still unsent as output.

## Strangers

The obvious way to bound unauthenticated connections is to drop the oldest when there are too many. But after a failover thousands
of honest clients shake hands at once, and would drive each other out before any had finished. So a full port stops accepting, and
only shortens the wait of those inside, to a second.
