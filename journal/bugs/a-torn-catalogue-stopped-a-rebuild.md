# A torn append to the catalogue's copy was taken for a lost disk

**Found by** an independent test of power cuts.

**What happened.** The power failed while the nodes saved a schema. The rebuild said `CANNOT DECIDE`, although nothing synced was lost.

**The cause.** Only a short file counted as torn. A bad checksum in the last frame counted as damage.

**The fix.** An empty frame follows each sync, and the next frame overwrites it. A bad frame is damage only if an intact one comes after it. So rot in the last frame is still named, with no second sync and no new format.

**The test** is `a_hole_anywhere_in_the_last_frame_is_damage_only_if_that_was_synced`.
