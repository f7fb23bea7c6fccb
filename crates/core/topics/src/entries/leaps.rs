//! How far a shard's indices leap where messages may have been lost with theirs.
//!
//! **A leap passes every index that can have been given out, and no more.** No topic gives out more than [`PACE`] a second.
//! So a topic leaps to that many for each second since its shard began to count, whichever backup its state has come from and
//! however far another history has leapt. Indices then stay exact in doubles. See `journal/kafka-offsets.md`.

use std::time::Duration;

use ledger::roll_call::Era;
use ledger::{GenerationId, Time, WallTime};

use crate::stored::Leaps;

/// The most indices that a topic gives out in a second.
const PACE: u64 = 1 << 23;
/// It may be so far ahead of that pace.
const BURST: Duration = Duration::from_secs(1);
/// That covers the burst, and the difference between two brokers' clocks.
const SLACK_SECONDS: u64 = 10;
pub const LEAP_MIN: u64 = SLACK_SECONDS * PACE;
/// The beginning of 2026. Nothing had an index before that.
const FIRST_SECOND: u64 = 1_767_225_600;
/// Thirty years. With the rest of a [`ceiling`], indices then reach 2⁵³.
const SECONDS_MAX: u64 = 7 << 27;
/// What stands in for the lost time where a clock cannot be believed. It is 24 days.
const UNKNOWN_SECONDS: u64 = 1 << 21;
/// The first builds with indices gave each leap of the generations' numbers this many bits of them.
pub const FORMER_ERA_BITS: u32 = 52;

impl Leaps {
    /// Those of a shard that has recorded none. If it `has_indices` all the same, an earlier build has given them out.
    pub fn first(era: Era, open: GenerationId, has_indices: bool, now: WallTime) -> Self {
        let floor = if has_indices && open.leaps() > 0 {
            open.leaps() << FORMER_ERA_BITS
        } else if era == Era::default() {
            0
        } else {
            ceiling(open, now)
        };
        let since = if has_indices { WallTime(0) } else { now };
        let mut leaps = Self { era, floor, since, ..Self::default() };
        // That build has made no leap for these.
        if has_indices && era.copies_seen > 0 {
            leaps.enter(era, now);
        }
        leaps
    }

    /// Goes on in another era.
    pub fn enter(&mut self, era: Era, now: WallTime) {
        let seconds = second_of(now).checked_sub(second_of(self.since)).unwrap_or(UNKNOWN_SECONDS);
        self.era = era;
        self.lead = self.lead.max(seconds * PACE).min(1 << 61) + LEAP_MIN;
    }

    /// Those of a shard whose state is broken. The `highest` index in what is left of it may be an old one.
    pub fn after_salvage(era: Era, open: GenerationId, highest: u64, now: WallTime) -> Self {
        let floor = beyond(highest).max(ceiling(open, now));
        Self { era, floor, lead: 0, salvaged_below: floor, since: now }
    }

    /// Notes that a topic which had come to this index must be counted anew.
    pub fn note_lost_count(&mut self, highest: u64, open: GenerationId, now: WallTime) {
        if beyond(highest) > ceiling(open, now) {
            self.floor = self.floor.max(beyond(highest));
        }
    }

    /// The first index of a topic whose entries from before its count take so many.
    pub fn origin(&self, spaced: u64, open: GenerationId, now: WallTime) -> u64 {
        let origin = self.floor + self.lead;
        // It may have begun a count in what was lost, and have given those entries their indices all at once.
        if spaced > 0 && origin > 0 { origin.max(ceiling(open, now)) + spaced } else { origin }
    }
}

/// More than any topic can have counted to, where nothing is known of it. Each leap of the generations' numbers raises
/// it too, for the sake of a clock that is behind.
fn ceiling(open: GenerationId, now: WallTime) -> u64 {
    (second_of(now) + SLACK_SECONDS) * PACE + (open.leaps() << 40)
}

fn beyond(highest: u64) -> u64 {
    highest.min(1 << 62) + UNKNOWN_SECONDS * PACE
}

fn second_of(time: WallTime) -> u64 {
    (time.0 / 1000).saturating_sub(FIRST_SECOND).min(SECONDS_MAX)
}

/// Keeps one topic to the pace. Only batches of many tiny messages come near it.
#[derive(Debug, Default)]
pub struct Pace {
    /// When the indices so far would have been given out at the pace.
    due: Time,
}

impl Pace {
    /// Counts so many indices. Returns until when their producer must wait, if it must.
    pub fn count(&mut self, indices: u32, now: Time) -> Option<Time> {
        self.due = self.due.max(now) + Duration::from_nanos(u64::from(indices) * 1_000_000_000 / PACE);
        (self.due > now + BURST).then(|| now + (self.due - now - BURST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> WallTime {
        WallTime((FIRST_SECOND + seconds) * 1000)
    }

    #[test]
    fn indices_stay_exact_in_doubles_through_all_the_losses_that_a_cluster_can_accept() {
        let (mut open, mut seconds, mut salvaged) = (GenerationId(5), 0, Leaps::default());
        let mut leaps = Leaps::default();
        while open.may_skip() {
            let later = seconds + 40 * 86_400;
            open = open.after_loss();
            leaps.enter(Era::default(), at(later));
            let highest = salvaged.floor + 1000;
            salvaged = Leaps::after_salvage(Era::default(), open, highest, at(later));
            assert!(
                salvaged.floor > highest.max(leaps.lead)
                    && salvaged.origin(1 << 40, open, at(later)) < 1 << 53
            );
            seconds = later;
        }
    }

    #[test]
    fn what_an_earlier_build_has_leapt_to_stays() {
        let open = GenerationId(5).after_restore();
        let era = Era { leaps: 2, ..Era::default() };
        assert_eq!(Leaps::first(era, open, true, at(100)).floor, 1 << 53);
        assert!(Leaps::first(era, open, false, at(100)).floor < 1 << 42);
        assert!(Leaps::after_salvage(era, open, 1 << 53, at(100)).floor > 1 << 53);
    }

    #[test]
    fn a_copy_of_an_earlier_builds_disks_leaps_beyond_that_builds_era() {
        let (open, era) = (GenerationId(5).after_loss(), Era { leaps: 1, copies_seen: 1, ..Era::default() });
        let leaps = Leaps::first(era, open, true, at(100));
        assert_eq!((leaps.floor, leaps.lead), (1 << 52, 110 * PACE));
    }

    #[test]
    fn a_producer_waits_once_its_topic_is_a_second_ahead_of_the_pace() {
        let (mut pace, now) = (Pace::default(), Time::default());
        let waits = [(); 10].map(|()| pace.count(1 << 20, now).map(|until| (until - now).as_millis()));
        assert_eq!(waits[7..], [None, Some(125), Some(250)]);
    }
}
