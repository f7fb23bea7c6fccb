//! What bounds the passes of compaction that a lane runs: their memory, and their part of a turn.

use ledger::Time;

use super::effort::Effort;
use crate::settings::TopicTuning;

/// A pass reserves at least one part in so many of what the largest may, for its buffers.
const SMALLEST_PART: usize = 64;
/// Loading a shard is urgent, but a pass must not be noticed. So it gets one part in so many of the steps.
const PART_OF_STEPS: usize = 16;

#[derive(Debug)]
pub struct Passes {
    keys_max: usize,
    /// There is room for two of the largest, so that one which waits for a lost entry holds up no other.
    reserved_keys: usize,
    effort: Effort,
}

impl Passes {
    pub fn new(tuning: &TopicTuning) -> Self {
        let effort = Effort::new(tuning.load_steps_per_turn / PART_OF_STEPS + 1);
        Self { keys_max: tuning.compaction_keys_max, reserved_keys: 0, effort }
    }

    pub fn reserved_keys(&self) -> usize {
        self.reserved_keys
    }

    /// Whether any pass could begin.
    pub fn has_room(&self) -> bool {
        self.reserved_keys <= self.keys_max
    }

    /// For how many keys a pass over so many messages has room, unless it must wait.
    pub fn reserve(&mut self, messages: u64) -> Option<usize> {
        let keys =
            (messages as usize).saturating_mul(2).clamp(self.keys_max.div_ceil(SMALLEST_PART), self.keys_max);
        self.has_room().then(|| self.reserved_keys += keys).map(|()| keys)
    }

    pub fn release(&mut self, keys: usize) {
        self.reserved_keys -= keys;
    }

    /// Each step is about one message.
    pub fn steps_left(&mut self, now: Time) -> usize {
        self.effort.left(|| "", now)
    }

    pub fn spend(&mut self, steps: usize) {
        self.effort.spend(|| "", steps);
    }
}
