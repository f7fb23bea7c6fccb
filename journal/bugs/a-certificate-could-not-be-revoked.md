# A single certificate could not be revoked

**Found by** a review of the known issues. A lost host's key opened every port until the whole authority was replaced.

**Fix.** Revocation lists in `authority.pem` count at every handshake, in both directions, and are reloaded with that file. An open connection is judged again at its next read, write or request.
etcd gets the serial numbers as one list, which it reads at each handshake, and its supervisor cuts its connections (`etcd-supervisor/src/revocation.rs`).
`security revoke` makes the list for the cluster's own authority. A renewal keeps the key, so the vault now keeps replaced certificates, and revokes them too.

**Rejected.** rustls's own check takes one list for each issuer's name, and only of version 2. It would miss a newer list that was appended, and refuse every node of the new authority while two of one name take turns.
A restart of etcd would be a cold start, which waits for the lost member.

**Cost.** Each read and write under TLS compares one number. A revocation breaks every connection to etcd once.

**A bug of the first fix,** from an independent test. etcd compares bare numbers with a caller's whole chain, so a revoked printer with the intermediate's number locked every node out. It now gets no short number that a sound chain may have (`no_number_is_passed_on_that_a_sound_chain_may_have`).

**A revoked member.** etcd checks no list when it calls another member, and has no setting for that. It went on sending such a host every record. Each supervisor now makes a handshake with the others' peer ports every 2 s, and removes a member that is revoked at three looks in a row (`etcd-supervisor/src/eviction.rs`). The last certificate that it showed counts, so it does not help to fall silent. It is removed only while most of the configured members answer with sound certificates. To remove every member that is silent after a revocation was rejected, since each revocation of any host would then cost a member that is merely down its vote.

**What is left.** etcd calls the revoked member until it is removed, and for good if its host has never answered this run of the supervisors. It still takes a revoked certificate with a short number that a sound chain may have, which a member now reports as a fault of its credentials. Cutting its connections needs `pidfd_getfd`, which some containers forbid. A member then raises an alert, but does not restart by itself: members that restart together, beside a revoked one, wait for an operator. Restarts that take turns would close that, and are not built. Stock clients trust a revoked broker's certificate until it expires.

**Tests.** The cases `security/revocation`, `security/company-revokes-a-node` and `security/revoked-member-is-removed`, and `a_list_that_etcd_cannot_enforce_is_known_for_that`.

The case `security/revoked-member-is-not-called`, which allows not even one call, is expected to fail. No test runs in a container that forbids `pidfd_getfd`.
