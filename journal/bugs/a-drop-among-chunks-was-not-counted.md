# A drop among chunks was not counted

**Found by** the case for [abandoned chunks](abandoned-chunks-evicted-a-backlog.md): its message was evicted, and every count stayed at zero.

**Cause.** Entries that nobody has read are known only by a sum. Early chunks count as no message, so one entry's share rounded to none.

**Fix.** A drop from a sum that has any message counts at least one. The count is still an estimate there, and is too high if only early chunks went.

**Test.** `a_message_that_a_chunked_one_evicts_is_counted`.
