# A device that had lost its right wrote through its will

**Symptom.** Wills were stored 8 and 9 s after their devices had been refused, and replaced rightful retained messages.

**Found by** an independent test of rights.

**Cause.** The right was checked only at `CONNECT`.

**Fix.** A session saves a warrant with its will: the token's subject, key and claims, without its signature. The home judges that when the will is due. A delayed will also needs a token that has not expired. One without a delay does not, or a connection that ends with its token could never be reported. Wills that an earlier build saved have no warrant, nor do those from before the cluster had credentials. Nothing says what their tokens listed, so such a will is published only if its subject has a grant, and is otherwise logged. A device that connects saves a new one.

**Test.** The case `security/will-after-revocation`, and `a_will_without_a_warrant_needs_a_grant`.
