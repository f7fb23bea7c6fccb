# What only skipped nodes knew of the catalogue was overwritten

**Found by** reading. Two nodes of four alone had saved a revocation, a topic and its schema. etcd was restored, and an operator skipped the two. When they returned, they copied etcd's catalogue over their own, and the revoked role kept its right.

**Cause.** A copy that turns up after a roll call was taken to have nothing more that was confirmed. That does not hold after a skip.

**Fix.** A skip records how new etcd's catalogue was. A node whose copy is newer hands it in before it copies again (`metadata/src/latecomer.rs`). A tenant, a namespace's policies, and its topics with their schemas are each one *part*, which comes back whole if nobody has changed it since the skip. Limits that come back, or that differ, are suspended.

Grants were at first withheld, since to revoke a right that etcd lacks wrote nothing. After a skip each grant or revocation now leaves a note of its role, and every other role gets the rights of the newest copy (`metadata/src/late_rights.rs`).

A reading then showed that `mqttLevels` came back too, which ends the sessions that devices have begun since. A test repeated the change. It now stays in a namespace that has topics.

An independent test of the operator's tools deleted a tenant and lifted a cap that etcd lacked. Neither request wrote anything, so both came back. After a skip such requests now leave a mark too (`metadata/skipped-nodes-undo-no-later-wish`).

## What cannot come back

Both histories have been confirmed by then, so no rule is right for everything. The node logs each key that it leaves.

- A part that has been changed since the skip stays. Its author saw the older value, and may have meant to keep it.
- A deletion of a topic, a schema or a namespace is not repeated, nor is the rest of its part, since messages may have been confirmed there since. To repeat it would lose those, and not to repeat it loses none. A storage node cannot tell whether there are any, nor keep producers out while it looks.
- Once anything has been deleted since the skip, no right is granted again, because it could pass to a namesake.

To keep the catalogue read-only after a skip would leave one history. It was rejected, because most skips follow a plain power cut, and no topic could then be made until the nodes were back or forgotten.

**Test.** The case `metadata/skipped-nodes-bring-their-changes-back`, and `metadata/tests/latecomer.rs`. That a deletion does not come back is a term of the promises, which `metadata/skipped-nodes-name-their-lost-deletion` asserts.
