# A scrub vouched for a volume that it had passed over

**Found by** reading, while we traced seed 52621700000515 with `--bucket`, at `47d4375a`. No release had it.

**Cause.** When a volume's head was missing or damaged, the scrub went on to the volume's own check, which we expected to fail unless all of it had been given up. But that check fetched the head again. If the head was back by then, it passed, and the scrub moved on without having read any generation that the volume stands for.

**Fix.** The scrub stops at such a volume, unless its record shows that all of it has been given up.

**Test.** `a_volume_whose_head_is_missing_for_a_moment_is_not_passed_over`, in `pack/tests/scrub.rs`.

**That seed was the checker's fault**, which we learnt only from a build that printed each step. A ledger was trimmed from a volume before the scrub came to it. A later merge listed the ledger again, for its newer generations, and the checker took the old pack for needed. It now goes by the volume's pages. The planted bug is still caught, by seeds 49, 267 and 419.
