# A page that was given up moved its topic's anchor

**Found by** the simulator, with seed 75680800005036 at `0d50867c`. Its audit found a change in a topic that was not marked as unsaved.

**Cause.** A volume has a page for each topic, which says from which generations the topic's entries came. If an operator gives that page up, its entries go too, and the owner made up a page that put them all into the volume's last generation. That hid the topic's newest ledger, which is known from the volume's record. So the *anchor*, which says where that ledger begins, changed. By our reading, the next commit would have saved it, and a successor would have taken it for a sign of a missing ledger. The shard would then have stayed closed until the operator accepted a loss again, which sends subscriptions back.

**Fix.** The page that is made up keeps the newest ledger where it is. Marking the topic would have satisfied the audit, and saved the wrong anchor.

**Test.** `a_page_that_is_given_up_leaves_the_anchor_that_a_successor_expects`.
