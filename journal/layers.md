# Keeping the layers apart

**Verdict.** Imports run downwards and never in a circle, and a test says so. **This stands.**

**The problem.** `docs/architecture.md` said that imports run downwards, and only the compiler checked it. An independent audit found
Pulsar's schemas and backlog policies in `ledger`, the bottom crate. `metadata` was three things: the client of the store, the
catalogue's rules, and the supervisor of etcd. When we first counted, 30 groups of files imported each other in a circle.

No option below has a figure. Each was only reasoned about.

## Where the catalogue's rules live

- *All of the catalogue in a deciding crate, as asynchronous code over a trait.* Its steps are "read, decide, write if unchanged", so this
  would have moved the keys, the transactions and the retries too, and `core/` would have had asynchronous code.
- *Only the rules.* We chose this. `records` says whether a schema may follow another, whether a quota has room, which stripe takes a charge
  and which topics a pattern selects. `metadata` reads, asks it, and writes. The checks that are one comparison between two reads, such as
  whether a namespace still has topics, stayed beside those reads.

A question for the catalogue used to be one variant of the ledger's `MetaRequest`. It now has its own way out of the lane and back in. That
also removed a test in the lane of which kind of reply had come.

We did not foresee that `records` links `serde_json`, whose comparisons with numbers stop `assert_eq!(numbers, [])` from compiling in every
crate above it. Those tests now say `[0; 0]`.

## How it is checked

`crates/checks/structure` parses the manifests and the sources, in about a second.

- *Clippy's `disallowed-types`* could forbid the clock, but needs a configuration in each crate, and knows nothing of circles.
- *Searching for `use` lines* misses `crate::Name` behind a re-export, which is how many of the circles were spelled.

So an import counts against the file that defines the item. A folder's `mod.rs` counts as one of its files, since the usual circle was a
large type in `mod.rs` whose fields were defined in the files that implemented it. The check cannot see a method call, so one type whose
methods are spread over several files passes it. `transport`'s `Network` and the load generator's `Worker` are still such types.

## One HTTP client

The console used `hyper`, because it visits every node each second and cannot spare a thread for each. Everything else used `ureq`, with a
second copy of the TLS settings. We kept `hyper`, which the servers need anyway. Commands that have no runtime start one for each call.
It does not follow redirects, which no node sends.

## Tokens

From version 10, `jsonwebtoken` no longer uses `ring`, and offers two other libraries with every algorithm in each. Tokens use only Ed25519,
and TLS already links `ring`, so `security/src/ed25519.rs` hands it that.
