# A single certificate could not be revoked

**Found by** a review of the known issues. A lost host's key opened every port until the whole authority was replaced.

**Fix.** Revocation lists in `authority.pem` count at every handshake, in both directions, and are reloaded with that file. An open connection is judged again at its next read, write or request.
etcd gets the serial numbers as one list, which it reads at each handshake, and its supervisor cuts its connections (`etcd-supervisor/src/revocation.rs`).
`security revoke` makes the list for the cluster's own authority. A renewal keeps the key, so the vault now keeps replaced certificates, and revokes them too.

**Rejected.** rustls's own check takes one list for each issuer's name, and only of version 2. It would miss a newer list that was appended, and refuse every node of the new authority while two of one name take turns.
A restart of etcd would be a cold start, which waits for the lost member.

**Cost.** Each read and write under TLS compares one number. A revocation breaks every connection to etcd once.

**A bug of the first fix,** from an independent test. etcd compares bare numbers with a caller's whole chain, so a revoked printer with the intermediate's number locked every node out. It now gets no short number that a sound chain may have (`no_number_is_passed_on_that_a_sound_chain_may_have`).

**What is left.** So etcd still takes a revoked certificate with such a number. etcd checks no list when it calls another member, and has no setting for that. Cutting its connections needs `pidfd_getfd`, which some containers forbid. Stock clients trust a revoked broker's certificate until it expires.

**Tests.** The cases `security/revocation` and `security/company-revokes-a-node`.

The case `security/revoked-member-is-not-called` and `known_issue_etcd_is_told_of_another_issuers_short_serial_number` are expected to fail. No test runs in a container that forbids `pidfd_getfd`.
