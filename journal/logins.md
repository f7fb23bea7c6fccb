# A company's logins, and Pulsar's permissions

**Verdict.** A broker judges every login from memory: the provider's keys and the grants are fetched in the background. Only the operator's rules turn claims into rights. **This stands.**
Repeat with `make cases CASES=security`.

**Problem.** A provider's token was refused in silence, rights stopped at the namespace, and Pulsar's calls to grant them were refused. Nothing said who had been turned away, or who had changed what.

## The provider

| Option | Outcome |
|---|---|
| Fetch the keys when a token needs them | Not built. A lane would wait for another company's server, and anybody could make it. |
| **A thread fetches them every minute, and at most every 2 s after an unknown key** | Chosen. The first token of a new key is told to try again, and an open connection keeps its old token meanwhile. |
| Believe a `rights` claim in the provider's token | Not built. Whoever may add a mapper to the provider would be an administrator. |
| **Rules from claims to rights, in which `{claim}` is filled in** | Chosen. One rule gives each of 120,000 trucks its own topic. A value with `/` or `*` fills nothing. |

The rules are a file among the credentials, and no settings, since every kind of node checks tokens and the folder is read again each second. Keys are kept for a day while the provider is away: to drop
them sooner would turn its outage into ours. A file that cannot be read lets nobody of the provider's in.

## Grants

[We had rejected roles in etcd](security.md), since a broker that is cut off would have to guess. It now goes by what it last read, and grants only ever add to a token. So a login still needs no etcd.
The price is that such a broker does not hear of a revocation.

They are not among the watched keys, which every lane is sent. One key moves with each change, and a broker reads it four times a second. A call returns after half a second, so that a script can grant and then connect.
A namespace's grants are one record of at most 64 KiB, because a fleet's rights belong in its tokens. Grants and administrators that were set without security are kept apart, so that securing a cluster brings none to life.

## The audit

| Option | Outcome |
|---|---|
| A record in etcd for each change | Not built. It would need a retention, and would fail just when an operator is mending etcd. |
| **A line in the node's log, written where every HTTP request passes** | Chosen. A new route cannot forget it. It is written when the request ends, even if its caller has gone. |

Commands such as `storage forget` write to etcd themselves. They tell a node at their first write. That line is the command's own word, and a log that is blocked drops lines, so this is a record for operators and no proof.
