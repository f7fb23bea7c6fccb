# An inherited overdraft locked out the producers that came with it

**Verdict.** Mended. `cargo test -p pulsar overdrawn` repeats it.

Two lanes at 60% of their fixed budgets refuse nothing. When one takes over the other, the namespace is overdrawn, and every return of a producer
was only a claim, which is refused there. If the other names were all of one age, a producer was refused for six hours. Its own name
expired meanwhile, so its resends were stored twice. A review found this with a script.

Granting every return to a remembered name is not bounded, although a name has one producer at a time: each return may leave 64 more fingerprints behind.
So a return is owed to the names that a takeover loaded, and to those whose producers left during the overdraft, until their further returns have added 64
fingerprints. A producer that left this same owner just before the overdraft began still waits for it to end.
