# A truck blocked its own revocation

**Symptom.** A truck with the right to publish to one topic sent requests over HTTP whose bodies never came. The operator's tries to revoke that right got 429, and so did other subjects' publishes.

**Found by** a model tester.

**Cause.** A request took one of its namespace's twelve turns, and only then waited for its body. The turns were not divided among subjects, and a truck's read of its schema counted as an administrator's request.

**Fix.** A request with a token first waits among its subject's, which get three quarters of a namespace's share at most. Its body is read within the namespace's share of a budget for bodies, by its declared length, and only then does it take a turn of the namespace's. Callers that do not administer the namespace have turns of their own.

**Cost.** One subject has nine large requests under way in a namespace, and not twelve. The bodies that wait can take as much memory again as control work. Three subjects that stall bodies of 2 MiB still hold up their own namespace's large publishes. A cluster without tokens is as it was.

**A wrong turn.** At first all subjects of all namespaces shared one budget, and each could overdraw it once. A tester showed that sixteen slow trucks then throttled another tenant, and that 600 took 1.4 GB.

**Tests.** The case `security/slow-bodies-hold-up-no-other`, and `a_fleet_s_uploads_are_bounded_and_take_nothing_from_another_namespace_s_subject`.
