# Deleted keys stayed in a table

**Found by** an independent test of odd input.

**Symptom.** After one ZSTD batch of zeros, the table kept that batch and every later tombstone.

**Cause.** A payload that grows over a thousandfold was not opened, which protects the path of a publish. A pass treated it like an encrypted one.

**Fix.** A pass opens any batch of up to 16 MiB, and pays steps for the unpacked size. Tombstones that an older table kept for such a batch stay until their keys are written again, or its values would come back.

**Test.** `a_batch_that_shrinks_a_thousandfold_is_compacted_like_any_other`.
