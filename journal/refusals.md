# What to refuse

**Verdict.** Refuse only what we know that we would fail to honour. Accept what is true anyway, a hint, and a read that asks for more
detail. Pass over an unknown field, and log its name once. **This stands.** It replaces the rule of
[nothing is accepted unread](admin-api.md#nothing-is-accepted-unread), which is the rival, and is in `7f87cef`.
Repeat with `cargo test -p cluster-tests --test cluster -- admin_input web_pages` and `make client-suites`.

## The problem

A namespace that required encryption had once stored plain text, so we refused every field that we did not read, unless its value was
empty. We tested that with one release of Java's admin client. An independent check tried others, and found three current release lines
that could not create a namespace with its clusters. Java serialises whatever has a getter, so a new helper method in the library becomes a new
field on the wire (`clusterThatCanDeleteNamespace`), which the caller never set and cannot remove.

## The options

We made the same 13 calls with each of three real releases, against standalone. `tests/fixtures/java-admin-requests.txt` keeps the bodies.

| Option | 2.11.4 | 4.0.8 | 4.1.2 | What it costs |
|---|--:|--:|--:|---|
| Refuse unknown fields (`7f87cef`) | 6 succeed | 7 | 7 | Any release of Pulsar can break users who asked for nothing new. |
| The same, with more exceptions | not built | | | It mends these releases, and not the next. |
| **Refuse what is known to be unmet** | 13 | 13 | 13 | A policy that a later Pulsar invents is passed over until we list it. So is a misspelt one. |

Two of the calls fail on the old rule only for asking for 16 bundles. We could not obtain 5.0.1, so its request is rebuilt from the
report of the field that it adds.

The chosen rule can repeat the first bug, for a policy that does not exist yet. Two things limit that. The list of refusals now has every
field of Pulsar 4's `Policies` that would restrict anyone, five of which used to be refused only for being unknown. And each name that is
passed over is logged, up to 256 names, so that callers cannot fill the log. Our own route for quotas still refuses unknown fields, since
no library adds any there.

## What is accepted must be true

To accept a value and forget it would make Terraform plan the same change for ever. So one more record in etcd, *notes*, keeps grants,
labels and the policies that are true anyway. No broker watches it. Putting them in the namespace's own record would have copied them
into every lane. A topic's notes count against its namespace's quota, and a namespace's have 64 KiB at most.

- **A grant** is true without security, where everyone has every right. With security it is refused, and so is a revocation.
- **A replicator's marker** gets a receipt, behind the earlier ones, and is dropped. Refusing it kept the source's backlog from ever emptying.
  Storing it would have needed a filter on every delivery, for bytes that only another Pulsar broker can use. No real replicator was run for this.
- **A backlog's earliest time** comes from [the timeline](stored-time.md), so it may be early by an eighth of its age. The producer's own
  time would cost a read from storage for each subscription.

## Host names

The check of `Host` refused `pulsar`, `host.docker.internal` and every Kubernetes service, even on `/ready`, and logged nothing. Python
showed only `ConnectError`.

The check is there for DNS rebinding, in which a page on the internet points *its own name* at the node. So a name that nobody can
register is harmless: one without a dot, or under `.localhost`, `.internal`, `.svc` or `.cluster.local`. Those now pass.
`service.namespace` does not, because it looks like a public name, and `pulsar.dev` is one. Nor does the rest of `.local`.

[We had rejected this](web-pages.md), because a neighbour on the same Wi-Fi can answer for a name without a dot. That is still so, and
we now accept it. Such a neighbour must be on the operator's network, get the browser to open his page, and find a node without
credentials. If that node listens beyond loopback, he needs no browser at all. Against that stood every user of Docker or Kubernetes,
whose cure would have been `--allowed-hosts '*'`, which lets in the whole internet. We reasoned about two narrower rules. Passing such names
only on a node that listens beyond loopback fails `host.docker.internal` and sidecars, which arrive on loopback. Passing them only for callers that
are not browsers relies on a header that a rebound page may set.

That overlooked `Origin`, which a page cannot leave off a request that changes anything. So such a name is now refused with that header or with a browser's agent. A page that hides its agent can still read.

`/ready` answers to any name, since it tells a page only that a node is there and what it waits for. `/metrics` does not: it names the
exact build and shows the traffic, and scrapers use addresses or the names that now pass.

## What we guessed wrong

That a field in a request is something that a person asked for. And that an error which explains itself needs no line in the log: the
client may show none of it.
