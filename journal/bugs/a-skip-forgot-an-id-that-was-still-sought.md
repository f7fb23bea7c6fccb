# A skip forgot a packet ID whose digest was still sought

**Symptom.** A device published at QoS 2 at level 1, and never heard its `PUBREC`. The cluster was finalized, the shard moved, and etcd was rebuilt. The device's resend was then stored again.

**Found by** the simulator, in seed 27259200000868 with `--devices` at a981f40c.

**Cause.** An ID of level 1 has no digest until [the search for it](../packet-ids.md#ids-of-level-1) has ended. When a guest returned after a skip, every ID without a digest was released, on the belief that its message was gone. Here no search had ended yet.

**Fix.** Such a guest keeps its earlier history until the search is over, and is judged again before its device is told of its IDs. An ID whose message is found then has its digest. One whose message is gone is released, as it was before. That needs no new record.

**Cost.** Such a device waits for one more sync.

**Test.** `a_skip_forgets_no_id_of_the_first_level_whose_message_has_yet_to_be_sought`.
