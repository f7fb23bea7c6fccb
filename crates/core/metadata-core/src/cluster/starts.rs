//! What the store remembers of its own starts, and how it notes that one of them was a restore.

use std::collections::BTreeMap;

use ledger::meta::LimitsVersion;
use ledger::{Revision, RollCallId, Versioned, WallTime};
use serde::{Deserialize, Serialize};

use crate::key;
use crate::kv::Op;

/// A shard that sleeps through more roll calls than this is believed.
const KEPT_MAX: usize = 1024;
/// Later than any limit that was set under a roll call from before a rebuild.
const ABSORBED: Revision = Revision(u64::MAX);
/// The beginning of 2026, in seconds since 1970.
const EPOCH: u64 = 1_767_225_600;
/// A clock counts for no more than this many seconds in all, and [`LEAP_MAX`] at one start. So a wrong one can use up
/// only a sixteenth of the generations' numbers.
const CLOCK_MAX: u64 = 1 << 30;
const LEAP_MAX: u64 = 1 << 26;
/// Where the clock cannot be believed, chance makes up for it.
const RANDOM_LEAP_MAX: u32 = 1 << 16;

/// Written when a roll call begins.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Starts {
    /// For each earlier roll call, when a limit had last been written as the next one began.
    limits: BTreeMap<RollCallId, Revision>,
    /// The latest time that a member's clock has shown at a cold start, in seconds since [`EPOCH`].
    clock: u64,
}

impl Starts {
    /// Notes the `last` version of the limits under a roll call that gives way to another.
    pub fn leave(&mut self, last: LimitsVersion) {
        self.limits.insert(last.roll_call, last.changed);
        if self.limits.len() > KEPT_MAX {
            self.limits.pop_first();
        }
    }

    /// The latest roll call that has given way to another.
    pub fn last_left(&self) -> RollCallId {
        self.limits.last_key_value().map_or(RollCallId::NONE, |(&roll_call, _)| roll_call)
    }

    /// Notes that a rebuilt store has every limit that was set under these roll calls.
    pub fn absorb(&mut self, roll_calls: impl Iterator<Item = RollCallId>) {
        for roll_call in roll_calls {
            self.leave(LimitsVersion { roll_call, changed: ABSORBED });
        }
    }

    /// By how much the generations' numbers leap at a cold start: one for each second since the last. A restore does not
    /// take the clock back, so even one that nobody notices gives no lost generation's number out again.
    pub fn leap(&mut self, now: WallTime, random: u32) -> u64 {
        let now = (now.0 / 1000).saturating_sub(EPOCH);
        let elapsed = now.min(CLOCK_MAX).saturating_sub(self.clock);
        let is_believed = (self.clock..CLOCK_MAX).contains(&now) && elapsed <= LEAP_MAX;
        self.clock += elapsed;
        elapsed.min(LEAP_MAX) + if is_believed { 0 } else { u64::from(random % RANDOM_LEAP_MAX) }
    }

    /// Whether a store whose limits are at `now` has had the version that a shard has `seen`.
    pub fn has_had(&self, seen: LimitsVersion, now: LimitsVersion) -> bool {
        match self.limits.get(&seen.roll_call) {
            _ if seen.roll_call == now.roll_call => seen.changed <= now.changed,
            Some(&last) => seen.changed <= last,
            // A rebuild may not have known of every roll call before those that it absorbed.
            None if self.limits.range(seen.roll_call..).any(|(_, last)| *last == ABSORBED) => true,
            None => self.limits.len() == KEPT_MAX && self.limits.range(..seen.roll_call).next().is_none(),
        }
    }
}

/// Must be the last write of a transaction that changes what the limits are.
pub(crate) fn limits_changed() -> Op {
    Op::put(key::LIMITS_CHANGED.into(), &())
}

/// Says that the retentions of revision `up_to` and before may be old copies. `None` means all so far.
pub(crate) fn restored(up_to: Option<Revision>) -> [Op; 2] {
    [Op::put(key::RESTORED.into(), &up_to), limits_changed()]
}

/// Reads what [`restored`] has written.
pub(crate) fn restored_at(record: Option<Versioned<Option<Revision>>>) -> Revision {
    record.map_or(Revision::ABSENT, |record| record.value.unwrap_or(record.revision))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_clock_cannot_use_up_the_numbers() {
        let mut starts = Starts::default();
        let clocks = (0..1000).map(|start| WallTime(if start % 2 == 0 { 0 } else { start << 36 }));
        let total: u64 = clocks.map(|clock| starts.leap(clock, u32::MAX)).sum();
        assert!(total < 18 * LEAP_MAX, "{total}");
    }

    /// Only the roll call keeps such stores apart, and it needs a storage node that remembers the other one.
    #[test]
    fn two_copies_of_a_store_that_run_at_once_can_share_a_number() {
        let day = |count: u64| WallTime((EPOCH + count * 86_400) * 1000);
        let mut original = Starts::default();
        original.leap(day(1), 1);
        let mut copy = original.clone();
        assert_eq!(original.leap(day(2), 2), copy.leap(day(2), 3));
    }
}
