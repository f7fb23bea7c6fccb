# Turning deduplication on dropped Python's open batch

**Found by** an independent test of the core. Forty Python producers sent plain and delayed messages, and lost 10 of 24,000 confirmed ones as the policy was turned on.

**Cause.** A delayed message overtakes the batch that is being filled. A count that began midway spared lower numbers only for Go.

**Fix.** It spares them for C++ too, unless the first send that it sees is neither batched nor delayed. The next entry that is not delayed closes them again.

**Test.** `a_batch_of_python_s_that_was_overtaken_before_the_rule_was_turned_on_is_stored`.
