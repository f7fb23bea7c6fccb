# One silent name server stopped the backup

**Found by** an independent test of outside services. No restore point came, and deletions of topics failed.

**Cause.** Each call between nodes looked its name up, which took 5 s of the 2 that the call had.

**Fix.** A name that has been resolved before waits 200 ms for its lookup, and then has its last addresses.

**Test.** `a_name_has_its_last_addresses_while_its_lookup_hangs`.
