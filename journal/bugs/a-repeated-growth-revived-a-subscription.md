# A repeated growth brought back a deleted subscription

**This is mended.** A growth died after it had copied the subscriptions to partitions that were not listed yet. A deletion then reached only the listed ones, and the repeated growth listed the stale copies.

**Fix.** A growth first removes the subscriptions of the added partitions that are unlisted and have no messages, and then copies them afresh.

**Test.** `admin/repeated-growth-revives-subscription`.
