//! Which pass goes on, when the disks have room for each of several tables but not for all.
//!
//! A pass that gives up has worked in vain, and only one that ends frees an older table.
//! Passes on other lanes cannot be asked, but all see the free space. So, as in the banker's algorithm, a pass writes a
//! block only while all the rest of its table fits: whichever wrote last can finish.
//!
//! The free space is known a moment late, so passes that kept step would all overdraw it together. Each therefore pauses
//! for a random time once others have taken half of what it could spare, and the first to go on gets ahead. Two that have
//! little to spare would overdraw it before either saw the other, so such a pass lets most of its turns go by.

use ledger::Time;
use rand::{Rng, RngExt};

use crate::shared::DiskRoom;

/// Once a pass has written this part of the room at its lane's pace, it would have seen any rival.
const PACED_PART: u64 = 6;
/// A pass that has given way takes its next turn for sure if it can spare this part of the room, and else in proportion,
const AMPLE_PART: f64 = 1.0 / 4.0;
/// but with at least this chance.
const CHANCE_MIN: f64 = 1.0 / 16.0;

#[derive(Debug, Default)]
pub struct RightOfWay {
    paused_until: Time,
    has_given_way: bool,
    /// What it had yet to write, and what it could spare, when it last went on.
    outset: Option<(u64, u64)>,
    /// It has no rival, so it keeps to no pace. Publishes would otherwise have longer to take its room.
    is_alone: bool,
}

impl RightOfWay {
    /// Lets a pass write a `block` of the `rest` of its table, or says when to ask again.
    pub fn take(
        &mut self,
        block: u64,
        rest: u64,
        room: &mut DiskRoom,
        now: Time,
        random: &mut impl Rng,
    ) -> Result<(), Time> {
        let due_at = if self.is_alone { now } else { self.paused_until.max(room.next_block_at()) };
        if now < due_at {
            return Err(due_at);
        }
        if !self.may_go_on(rest, room.free_bytes(), random) {
            self.has_given_way |= self.outset.take().is_some();
            let pause_max = room.time_to_fill() * if self.has_given_way { 2 } else { 1 };
            self.paused_until = now + pause_max.mul_f64(random.random());
            self.is_alone = false;
            return Err(self.paused_until);
        }
        if !self.is_alone {
            room.spend_on_block(block, now);
        }
        Ok(())
    }

    fn may_go_on(&mut self, rest: u64, free: u64, random: &mut impl Rng) -> bool {
        let Some(spare) = free.checked_sub(rest) else { return false };
        if self.has_given_way && self.outset.is_none() {
            let chance = spare as f64 / free.max(1) as f64 / AMPLE_PART;
            if !random.random_bool(chance.clamp(CHANCE_MIN, 1.0)) {
                return false;
            }
        }
        let (first_rest, first_spare) = *self.outset.get_or_insert((rest, spare));
        let (written, taken_by_others) = (first_rest.saturating_sub(rest), first_spare.saturating_sub(spare));
        let is_ahead = written / 2 > taken_by_others;
        self.is_alone = is_ahead && written >= (first_rest + first_spare) / PACED_PART;
        is_ahead || taken_by_others <= first_spare / 2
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
                if way.take(BLOCK, *rest, room, now, &mut random).is_ok() {
                    *rest -= BLOCK;
                    free = free - BLOCK + if *rest == 0 { table } else { 0 };
                }
            }
            passes.retain(|(rest, ..)| *rest > 0);
            if passes.is_empty() {
                return true;
            }
        }
        false
    }

    #[test]
    fn passes_that_begin_together_all_finish_although_only_one_table_fits() {
        for (lanes, seed) in [2, 4, 16].into_iter().flat_map(|lanes| (0..30).map(move |seed| (lanes, seed))) {
            assert!(all_finish(lanes, 700 * BLOCK, seed), "{lanes} lanes with seed {seed}");
        }
    }

    #[test]
    fn passes_that_have_little_left_to_spare_do_not_overdraw_it_together() {
        for seed in 0..3_000 {
            assert!(all_finish(16, 700 * BLOCK, seed), "seed {seed}");
        }
    }
}
