# A broker that restarted while the provider was away let nobody in

**Who found it.** An independent test of outside services.

**How it showed.** Both brokers restarted while the OpenID provider answered 503. No topic took a publish until it was back, from a client whose token was good for an hour.

**Cause.** The provider's keys were kept only in memory.

**Fix.** Brokers save the set and its time in etcd. One that has no keys, and has failed to fetch any, takes those, if they are its provider's, for what is left of their day.

A review then found that a slow broker's older set could replace a newer one. The later fetch now wins, unless its time is yet to come (`an_older_set_of_keys_replaces_no_newer_one`).

**Cost.** The format `metadata` has the new key `provider-keys`, which is written when the keys change and every ten minutes. No copy is kept of it. A restored etcd can bring back a set that is up to a day old, which counts only while the provider is away.
Storage nodes and members still forget the keys, which closes only their metrics to the provider's tokens.

**Tests.** The case `security/restart-without-the-provider`, and `saved_keys_serve_only_their_provider_and_only_for_the_rest_of_their_day`.
