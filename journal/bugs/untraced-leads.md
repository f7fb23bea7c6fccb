# Leads that nobody has traced

Independent tests and checks saw each of these once or twice, or found it by reading. None has a control or a test.

**Seen**

- A forced deletion of a namespace with one connected device answered 409 in 34 of 48 tries.
- `ShardStuck` blames storage nodes when the cause is an object in the bucket.

**By reading**

- A receipt that waits for its feed's pointer may be taken for sent, so that a twin of Go's is stored twice.
- A damaged `handed-over` marker would fail every restore.
- A bucket that is added one broker at a time could let a trim pass a pending restore point.
