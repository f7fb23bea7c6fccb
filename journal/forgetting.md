# Forgetting a node: look first, and ask twice

**Verdict.** `storage forget` first reads the other copies, and needs a second flag if any may be missing. **This stands.**

**Problem.** `storage forget` printed the same reassurance whatever the cluster's state
([the bug](bugs/forget-risked-nothing.md)). It is typed under stress, when a second fault is most likely.

**What to look at.** The records would answer at once, but they name holders that may have been emptied or never caught up. The test
has such a case: both other holders are running and named, and neither has a byte. So the other nodes read and checksum their
copies, as for `cluster verify`. That reads twice what the dead node held, while a shard may be waiting, so `--without-looking`
exists for an operator who has already accepted the worst. Asking the nodes for their indexes alone would be faster and would miss
damage; we only reasoned about that.

**An open generation** has no known end, so entries cannot be counted. The rule is the recovery's own: if as many seats as an ack
quorum are out of sight in one write set, an acknowledged entry may be on those alone. `cluster verify` now uses the same function.

**Consent.** `--yes` is what scripts and habit supply, so it covers only the case in which every entry was seen elsewhere. We
considered requiring the second flag also when another seat has restarted, since that one might be on an old disk. But that is the
very case in which a shard asks for `forget`, so everyone would learn to type both. It gets a warning that names the nodes.

**What we guessed wrong.** The old text said that a forgotten node can return only with an empty directory. In fact readers and repair
still take closed entries from it if it starts on its old disk. Forgetting the last holder destroyed nothing; our advice did.
