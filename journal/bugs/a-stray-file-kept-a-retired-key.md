# A stray file kept a retired token key valid

**Symptom.** With `._2.pem` among the token keys, a retired key's token still published, and the new key's was refused. A token also worked an hour before its `nbf`.

**Cause.** One bad file abandoned the whole reload. A `.DS_Store` among the hosts stopped `retire-keys` in the same way, and a key that was replaced under its own name kept its connections. The library leaves the check of `nbf` off.

**Fix.** [Each file counts by itself](../certificates.md#reading-again), a connection is tied to its key's fingerprint, and we check the claims ourselves.

**Test.** `no_fault_in_the_folder_keeps_a_key_trusted`, `security/retired-key` and `security/token-claims`.
