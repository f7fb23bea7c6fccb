# A token for one truck set the whole fleet's schema

**Found by** an independent test of rights. A reader of `vehicle-7` gave the feed a string schema, and the producer of `vehicle-8` was then refused. A producer could do the same with a later version.

**Cause.** The right was checked on the source, and the schema was written to the feed's family.

**Fix.** An attach, `GetOrCreateSchema` and an upload each carry how far their right reaches. If that is not over the feed's prefix, a reader stores nothing, and a writer's version is a *guest*: it must be compatible with the feed's, and decodes its messages, but is the latest only of its own source. Guests may take half of the family's room.

A refusal was simpler, but would have stopped every fleet whose trucks have a token each, which is what the manual advises.

**Cost.** Until someone with a right on the feed has brought a schema, trucks with their own tokens are not held to each other's. No rule can give both: to refuse one truck's schema because of another's is just the lock-out above.

**Tests.** `a_token_for_one_source_sets_no_rule_for_the_others`, and the case `security/one-source-sets-no-feeds-schema`.
