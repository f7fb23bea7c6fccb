# An admin took a new Kafka group

**Found by** a model tester, with `kafka-consumer-groups --reset-offsets`.

**How it showed.** An admin set the offsets of a group that had not run yet. Its application then got `GROUP_AUTHORIZATION_FAILED`, and no call could hand the group over.

**Cause.** Any first caller became a group's owner.

**Fix.** An admin's commit from outside makes no owner. The first subject that joins, or that commits and is no admin, becomes it. Until then the group is open only to those who may read all its topics, so that no stranger can end its holds.

**What it costs.** An application whose token has the right `admin`, and which never joins, shares its group with the other readers of its topics.

**Test.** Three steps of the case `security/kafka-tokens`.
