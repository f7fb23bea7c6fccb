# After a growth, one HTTP producer's name was another's

**Symptom.** A gateway published as `dock` and as `dock#3`. Once the topic had three partitions, 20 of 30 requests got status 200 and were never stored.

**Found by** an independent test of clients.

**Cause.** [A grown topic's name](an-http-repeat-missed-its-first-attempt.md) for `dock` was `dock#3`.

**Fix.** It is `dock#partitions=3`, and no caller's name may contain `#partitions=`.

**Test.** The case `rest/names-after-growth`.
