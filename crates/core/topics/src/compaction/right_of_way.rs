//! Which pass goes on, when the disks have room for each of several tables but not for all.
//!
//! A shelf is trimmed from its start, so the blocks of a pass stay until it ends, and only one that ends frees anything.
//! Passes on other lanes cannot be asked, but all see the free space. So, as in the banker's algorithm, a pass writes a
//! block only while all the rest of its table fits: whichever wrote last can finish.
//!
//! The free space is known a moment late, so passes that kept step would all overdraw it together. Each therefore pauses
//! for a random time once others have taken half of what it could spare, and the first to go on gets ahead.

use ledger::Time;
use rand::{Rng, RngExt};

use crate::shared::DiskRoom;

#[derive(Debug, Default)]
pub struct RightOfWay {
    paused_until: Time,
    /// It pauses when it has less than this to spare. `None` until it goes on.
    spare_min: Option<u64>,
}

impl RightOfWay {
    /// Whether a pass that has yet to write `rest` bytes may write a block.
    pub fn allows(&mut self, rest: u64, room: &DiskRoom, now: Time, random: &mut impl Rng) -> bool {
        if now < self.paused_until {
            return false;
        }
        if let Some(spare) = room.free_bytes().checked_sub(rest)
            && spare >= *self.spare_min.get_or_insert(spare / 2)
        {
            return true;
        }
        *self = Self { paused_until: now + room.time_to_fill().mul_f64(random.random()), spare_min: None };
        false
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    const BLOCK: u64 = 512 << 10;
    const ROOM: u64 = 1000 * BLOCK;

    /// Each lane has a pass, and hears of the free space ten times a second. A table frees as much as it takes, once it is made.
    fn all_finish(lanes: usize, table: u64, seed: u64) -> bool {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut passes: Vec<_> =
            (0..lanes).map(|_| (table, RightOfWay::default(), DiskRoom::default())).collect();
        let (mut free, mut reported) = (ROOM, ROOM);
        for millis in (0..3_600_000).step_by(50) {
            let now = Time(millis * 1000);
            if millis % 100 == 0 {
                let heard = std::mem::replace(&mut reported, free);
                for (_, _, room) in &mut passes {
                    room.follow(false, heard, lanes, 1);
                }
            }
            for (rest, way, room) in &mut passes {
                if room.next_block_at() <= now && way.allows(*rest, room, now, &mut random) {
                    room.spend_on_block(BLOCK, now);
                    *rest -= BLOCK;
                    free = free - BLOCK + if *rest == 0 { table } else { 0 };
                }
            }
            passes.retain(|(rest, ..)| *rest > 0);
        }
        passes.is_empty()
    }

    #[test]
    fn passes_that_begin_together_all_finish_although_only_one_table_fits() {
        for (lanes, seed) in [2, 4, 16].into_iter().flat_map(|lanes| (0..30).map(move |seed| (lanes, seed))) {
            assert!(all_finish(lanes, 700 * BLOCK, seed), "{lanes} lanes with seed {seed}");
        }
    }
}
