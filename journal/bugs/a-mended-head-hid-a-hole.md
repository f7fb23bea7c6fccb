# A mended head hid a hole

**Symptom.** A generation's head was damaged, and its owner wrote it anew. An operator then restored an earlier point with `--even-if-data-is-lost`. `verify --bucket` passed, `accept-loss --bucket` found nothing, and the shard never opened.

**Found by** an independent test of the operator's tools, at `e59ec510`.

**Cause.** The new head lacks the ledgers that had been trimmed, and the restored record has them again. Those two commands looked only for missing and damaged objects.

**Fix.** They hold the head against the record too, as the restore does.

**Test.** `a_head_that_was_written_anew_is_not_taken_to_have_what_was_trimmed_by_then`.
