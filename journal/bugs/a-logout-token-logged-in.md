# Tokens that were meant for something else got in

**Who found it.** An independent test with a scripted OpenID provider.

**How it showed.** These were taken: a logout token, one with an unknown `crit`, one that was bound to a certificate that nobody showed, one by a key for encryption, and RS256 by a key for PS256. A new key under an old name was refused for 57 s.

**Cause.** Only the signature, issuer, audience and times were checked, and of a key only its `use`.

**Fix.** `admits_bearer` refuses `crit`, `cnf` and `events`, and `PublicKey::from_jwk` honours `alg` and `key_ops`. A signature that fails also has the keys fetched again, at most every two seconds.

**Cost.** Clients of a provider that binds its tokens need plain bearer tokens for this cluster.

**Test.** The case `security/restricted-tokens`.
