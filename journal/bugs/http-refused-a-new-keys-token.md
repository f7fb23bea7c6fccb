# HTTP refused a token under the provider's new key

**Found by** an independent test of clients. The first such request got 401, at which callers give up.

**Cause.** The other ports asked `TokenError::may_pass`, and HTTP knew only of a provider that is away.

**Fix.** It asks the same, and answers 503 while the keys are fetched. So does a token whose key has been withdrawn.

**Test.** The case `security/restricted-tokens`.
