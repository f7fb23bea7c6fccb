//! On how few storage nodes the busy lanes write.
//!
//! A node that hears any busy lane syncs once in every beat, whatever that brings. So the lanes share only as many nodes as
//! their load needs, and the others rest until the ring turns. Each lane tells the nodes its [`Load`], and hears the sum. All
//! go by the highest sum of the period, so they agree, and a load that wavers moves no shard back and forth.
//!
//! Like all placement, this decides nothing about what is stored. See `journal/syncs-by-load.md`.

use std::time::Duration;

use probe::Bug;

use super::Rank;
use crate::Time;
use crate::protocol::Load;

/// Lanes that each write less than a node's load divided by this have too few frames to share syncs.
const BUSY_PART: u64 = 64;
/// A lane that writes less than that load divided by this takes no part.
const QUIET_PART: u64 = 1024;
/// The lanes must have been busy for this long, since they then roll all their shards.
const SETTLES_AFTER: Duration = Duration::from_secs(30);
/// The rate is the mean over that time divided by this.
const SAMPLES: u32 = 6;
/// A shortage that lasts so long may come from the sharing, and ends it for the period.
const SHORTAGE_MAX: Duration = Duration::from_secs(3);
/// A lane keeps its rank until the number of lanes has changed by one part in so many, or a failover would move every shard.
const LANES_CHANGE_PART: usize = 4;

/// A lane's place among those that share nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Sharing {
    pub rank: Rank,
    /// How many nodes the load needs for each seat of a generation. It is at most the number of lanes.
    pub width: usize,
}

/// What a tick has found.
#[derive(Clone, Copy, Debug)]
pub(super) struct Findings {
    pub rank: Rank,
    pub seats: usize,
    /// The most that a shared node may take.
    pub node_bytes_per_second: u64,
    /// The ring's present period, and the length of one.
    pub period: u64,
    pub period_length: Duration,
    /// What the lane has ever sent to storage, in all its copies.
    pub sent_bytes: u64,
    pub is_shortage: bool,
    /// One of its shared nodes will soon be full.
    pub lacks_room: bool,
}

#[derive(Debug, Default)]
pub(super) struct Consolidation {
    own: Load,
    period_began: Time,
    /// When the present sample began, and what had been sent by then.
    sample: (Time, u64),
    /// The sum over all lanes, as a node last gave it.
    total: u64,
    takes_part: bool,
    busy_since: Option<Time>,
    short_since: Option<Time>,
    /// The lane has left the shared nodes for the rest of the period.
    has_left: bool,
    sharing: Option<Sharing>,
}

impl Consolidation {
    pub fn sharing(&self) -> Option<Sharing> {
        self.sharing
    }

    /// Whether a node that joined then is used before all others. That lasts until the period ends, so that whoever adds
    /// nodes to a busy cluster relieves the old ones at once.
    pub fn is_newcomer(&self, joined_at: Time) -> bool {
        self.busy_since.is_some_and(|since| joined_at > since.max(self.period_began))
    }

    /// What the lane tells the nodes, unless it is quiet.
    pub fn load(&self) -> Option<Load> {
        self.takes_part.then_some(self.own)
    }

    /// Takes a node's answer. A node that has just started knows too little, which the highest sum hides.
    pub fn on_sum(&mut self, sum: Load) {
        if sum.period == self.own.period {
            self.total = sum.bytes_per_second;
            self.own.peak = self.own.peak.max(sum.peak).max(sum.bytes_per_second);
        }
    }

    pub fn tick(&mut self, now: Time, found: Findings) {
        let settles_after = SETTLES_AFTER.min(found.period_length / 2);
        let (began, bytes_before) = self.sample;
        if now - began >= settles_after / SAMPLES {
            let bytes = found.sent_bytes - bytes_before;
            self.own.bytes_per_second = (bytes as f64 / (now - began).as_secs_f64()) as u64;
            self.sample = (now, found.sent_bytes);
        }
        if found.period != self.own.period {
            self.own = Load { period: found.period, peak: self.total, ..self.own };
            (self.sharing, self.has_left, self.period_began) = (None, false, now);
        }
        let reaches = |rate: u64, part| (1..=rate).contains(&found.node_bytes_per_second.div_ceil(part));
        self.takes_part = self.sharing.is_some() || reaches(self.own.bytes_per_second, QUIET_PART);
        let mean = self.total / found.rank.lanes as u64;
        let is_busy = self.sharing.is_some() || (self.takes_part && reaches(mean, BUSY_PART));
        self.busy_since = is_busy.then(|| self.busy_since.unwrap_or(now));
        self.short_since = found.is_shortage.then(|| self.short_since.unwrap_or(now));
        let has_lasted = |since: Option<Time>, time| since.is_some_and(|since| now - since >= time);
        let is_strained = found.lacks_room || has_lasted(self.short_since, SHORTAGE_MAX);
        self.has_left |= is_strained && self.sharing.is_some();

        let may_share = has_lasted(self.busy_since, settles_after) && !self.has_left;
        let for_rank = |rank| self.sharing_for(rank, &found);
        let still_fits = |old: &Sharing| {
            old.rank.lanes.abs_diff(found.rank.lanes) * LANES_CHANGE_PART < old.rank.lanes
                && (for_rank(old.rank) == Some(*old) || probe::planted(Bug::SharingIgnoresLoad))
        };
        self.sharing = self.sharing.filter(still_fits).or_else(|| for_rank(found.rank)).filter(|_| may_share);
    }

    fn sharing_for(&self, rank: Rank, found: &Findings) -> Option<Sharing> {
        let for_each_seat = self.own.peak / (rank.lanes * found.seats) as u64;
        let lanes_for_each_node = (found.node_bytes_per_second / for_each_seat.max(1)) as usize;
        (lanes_for_each_node > 0).then(|| Sharing { rank, width: rank.lanes.div_ceil(lanes_for_each_node) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// One of 40 lanes with the default settings, which all write alike.
    struct Lane {
        consolidation: Consolidation,
        seconds: u64,
        found: Findings,
    }

    impl Lane {
        fn new() -> Self {
            let rank = Rank { index: 7, lanes: 40 };
            let found = Findings {
                rank,
                seats: 3,
                node_bytes_per_second: 48 << 20,
                period: 0,
                period_length: Duration::from_secs(3600),
                sent_bytes: 0,
                is_shortage: false,
                lacks_room: false,
            };
            Self { consolidation: Consolidation::default(), seconds: 0, found }
        }

        /// Returns the width after that.
        fn write(&mut self, seconds: u64, bytes_per_second: u64) -> Option<usize> {
            for _ in 0..seconds {
                self.seconds += 1;
                self.found.sent_bytes += 3 * bytes_per_second;
                self.found.period = self.seconds / 3600;
                self.consolidation.tick(Time(0) + Duration::from_secs(self.seconds), self.found);
                if let Some(own) = self.consolidation.load() {
                    self.consolidation.on_sum(Load { bytes_per_second: 40 * own.bytes_per_second, ..own });
                }
            }
            self.consolidation.sharing().map(|sharing| sharing.width)
        }
    }

    #[test]
    fn the_width_rises_with_the_load_and_falls_only_in_the_next_period() {
        let mut lane = Lane::new();
        assert_eq!([lane.write(30, 12 * MB), lane.write(10, 12 * MB)], [None, Some(10)]);
        assert_eq!([lane.write(10, 24 * MB), lane.write(3000, 2 * MB)], [Some(20), Some(20)]);
        assert_eq!([lane.write(600, 2 * MB), lane.write(10, 60 * MB)], [Some(2), None]);
    }

    #[test]
    fn lanes_with_little_load_do_not_share_and_a_quiet_one_does_not_even_tell_it() {
        let mut lane = Lane::new();
        assert_eq!((lane.write(100, MB / 100), lane.consolidation.load()), (None, None));
        assert_eq!((lane.write(100, MB / 10), lane.consolidation.load().is_some()), (None, true));
    }

    #[test]
    fn a_lane_goes_by_the_highest_load_that_any_has_seen_in_its_own_period() {
        let mut lane = Lane::new();
        lane.write(40, 12 * MB);
        for (period, width) in [(1, 10), (0, 20)] {
            lane.consolidation.on_sum(Load { period, bytes_per_second: 0, peak: 40 * 3 * 24 * MB });
            assert_eq!(lane.write(1, 12 * MB), Some(width));
        }
    }

    #[test]
    fn a_lasting_shortage_or_a_filling_disk_ends_the_sharing_for_the_period() {
        for (is_shortage, lacks_room, after_a_moment) in [(true, false, Some(10)), (false, true, None)] {
            let mut lane = Lane::new();
            lane.write(40, 12 * MB);
            lane.found = Findings { is_shortage, lacks_room, ..lane.found };
            assert_eq!([lane.write(2, 12 * MB), lane.write(2, 12 * MB)], [after_a_moment, None]);
            lane.found = Findings { is_shortage: false, lacks_room: false, ..lane.found };
            assert_eq!([lane.write(3000, 12 * MB), lane.write(600, 12 * MB)], [None, Some(10)]);
        }
    }

    #[test]
    fn a_lane_keeps_its_place_when_a_few_others_go() {
        let mut lane = Lane::new();
        lane.write(40, 12 * MB);
        for (index, lanes, kept) in [(6, 39, 7), (4, 27, 4)] {
            lane.found.rank = Rank { index, lanes };
            lane.write(1, 12 * MB);
            assert_eq!(lane.consolidation.sharing().unwrap().rank.index, kept);
        }
    }
}
