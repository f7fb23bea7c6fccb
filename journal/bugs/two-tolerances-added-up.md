# A recovered entry outlived its time to live by two tolerances

**Mended.** Under a time to live of a few seconds, an entry could be delivered up to 500 ms after it had expired, where the promise allows 250.

A takeover dates the entries that it recovers by itself, and keeps their own times in marks of 250 ms. A mark was forgotten once its *latest* entry was within the tolerance of the takeover.
Its earliest entry was then up to two tolerances off. Now the earliest time that a mark can hold decides.

One seed in 300,000 found it. The test is `a_recovered_entry_keeps_its_time_although_a_later_one_is_close_to_the_takeover`.

Three more seeds of that run were the checker's mistake. An age limit had moved a topic's start inside a ledger, and a successor whose clock was behind then kept that ledger. So no trim showed the move,
and a Shared subscription that began later seemed to be owed the entries before the start. A trace of the starts confirmed it in all three. The checker now allows for that, but only under wrong clocks,
and only for entries that no subscription protects.
