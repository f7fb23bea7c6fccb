# A damaged marker of a hand-over failed every restore

**Found by** reading. Every restore reads the object `handed-over` first, so one flipped bit in it made the whole backup unusable, just when the old site had stopped for good.

**Fix.** That the marker exists shows that the last hand-over has ended, and each of that hand-over's restore points says that it is sealed. So the newest sealed point takes the place of a damaged marker. To ignore the marker would have been a guess: a later point can be of a site whose disks were put back.

**Test.** `a_damaged_marker_of_a_hand_over_gives_way_to_its_points`.
