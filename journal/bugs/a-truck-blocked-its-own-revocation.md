# A truck blocked its own revocation

**Symptom.** A truck with the right to publish to one topic sent requests over HTTP whose bodies never came. The operator's tries to revoke that right got 429, and so did other subjects' publishes.

**Found by** a model tester.

**Cause.** A request took one of its namespace's twelve turns, and only then waited for its body. The turns were not divided among subjects, and a truck's read of its schema counted as an administrator's request.

**Fix.** A request with a token first waits among its subject's, which get three quarters of a namespace's share at most. Its body is read under that charge, and only then does it take a turn of the namespace's. Callers that do not administer the namespace have turns of their own.

**Cost.** One subject has nine large requests under way in a namespace, and not twelve. The bodies that wait can take another three quarters of the memory for control work, and one body more for each further subject. A cluster without tokens is as it was.

**Test.** The case `security/slow-bodies-hold-up-no-other`.
