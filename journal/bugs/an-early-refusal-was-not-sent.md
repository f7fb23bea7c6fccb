# A refusal right behind the `CONNECT` was not sent

**Symptom.** A device that sent a `SUBSCRIBE` without waiting for its `CONNACK`, and whose filters were all refused, got no `SUBACK` until its next packet.

**Found by** a model tester. The case `devices/etcd-is-restored-from-before-the-levels` failed for it in 15 of 20 runs.

**Cause.** The connection acted on what it had read ahead after it had sent its answers, and then counted as at rest.

**Fix.** A connection that owes an answer is not at rest. That costs nothing.

**Test.** `a_refused_filter_right_behind_the_connect_is_answered`.
