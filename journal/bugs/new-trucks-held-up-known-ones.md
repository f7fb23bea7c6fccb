# While etcd was away, new trucks held up known ones

**Symptom.** While 3,000 new trucks called for topics that could not be made, a truck whose topic existed waited almost a minute for its `PUBACK`.

**Found by** a model tester.

**Cause.** Each join that needed etcd kept its place at the gate for two seconds, and narrowed that gate. The wait there had no limit.

**Fix.** A link whose topic says that it cannot be made gives its place back at once, and queues again after a second. The wait at that gate ends after five minutes, like any wait for a turn. That costs nothing.

**Test.** `a_crowd_whose_topics_cannot_be_made_without_etcd_holds_up_no_device_whose_topic_exists`.
