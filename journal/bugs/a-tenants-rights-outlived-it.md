# A tenant's administrators outlived it by a moment

**Symptom.** A tenant's deletion answered up to 0.2 s before its administrators lost their rights.

**Found by** an independent test of the operator's tools, at `c85e633d`.

**Cause.** Every other request that can take a right away waits for the brokers to hear of that. This one did not.

**Fix.** It goes through `revoking` too.

**Test.** `security/rights-end-with-their-tenant`.
