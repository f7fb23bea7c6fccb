# An idle window kept the read budget

**Found by** the simulator, in seed 28106100032934 and [a family of older ones](open-seeds.md#the-settings-give-too-little).

**How it showed.** All of a lane's reads stood still for 2.5 s at a time, and a feed's subscription did not catch up in two minutes. With the default budget it takes some 64 consumers that are behind and out of permits.

**Cause.** What a subscription had read and could not send held the budget until the second sweep after. Besides, a read that brought more than it had reserved was dropped even if it could be made again at once.

**Fix.** While windows alone hold over half of the budget, a topic that has one looks every 10 ms whether a read waits, and if so gives its windows up. A large read is dropped only if it would have to wait.

**Cost.** In that state, what a slow consumer has not taken is read again.

**Test.** `a_consumer_without_permits_does_not_keep_the_read_budget_until_a_sweep`.
