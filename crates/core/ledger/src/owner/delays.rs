//! What a lane measures of each storage node, and how it compares them by [the gauge](crate::gauge).
//!
//! A node's delay is the wait for its disk and the round trip of a ping. Disks are compared among all the nodes that
//! were pinged of late, so that a few sick seats are not the measure. Round trips are compared only among the nodes in
//! use, so that a lane whose own link is full accuses nobody.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::gauge::{Gauge, Reference};

/// A node is sick once it has been behind for this long.
const PATIENCE: Duration = Duration::from_millis(500);
/// A node that runs says something far sooner after a ping, even if its disk has hung.
const SILENT_AFTER: Duration = Duration::from_millis(300);
/// Among loaded peers, a node is behind only if it exceeds twice their tolerance by this much. It has all but stopped.
const STOPPED: Duration = Duration::from_secs(1);
const PEAK_HALF_LIFE: Duration = Duration::from_secs(1);
/// A lane goes at the pace of its slowest seats, so the others drain, and look idle for seconds at a time.
const LOAD_LASTS: Duration = Duration::from_secs(10);
/// The nodes count as loaded also if most have become this many times slower than usual, and as slow as this.
const SURGE_FACTOR: u32 = 4;
const SURGE_MIN: Duration = Duration::from_millis(10);
const USUAL_OVER: Duration = Duration::from_secs(30);
/// A lost packet that nothing follows holds its link up for longer than this.
const STALL: Duration = Duration::from_millis(100);
/// If more nodes than this have stalled and gone on, it is not their fault, however large the cluster.
const STALLED_BY_CHANCE_MAX: usize = 3;

/// How the nodes fare in general.
#[derive(Debug, Default)]
pub(super) struct Peers {
    now: Reference,
    /// The worst of late. Where packets are lost, each link stalls in its turn, and the others are prompt in between.
    pub lately: Reference,
    usual: Duration,
    loaded_at: Option<Time>,
    /// Whether links stall in turn, so that a move would find no better one.
    are_fitful: bool,
}

impl Peers {
    pub fn update(&mut self, reference: Reference, elapsed: Duration, now: Time) {
        let faded = self.lately.0.mul_f64(0.5_f64.powf(elapsed.div_duration_f64(PEAK_HALF_LIFE)));
        if reference.is_loaded() || reference.0 > SURGE_MIN.max(SURGE_FACTOR * self.usual) {
            self.loaded_at = Some(now);
        }
        let weight = elapsed.div_duration_f64(USUAL_OVER);
        self.usual = self.usual.mul_f64(1.0 - weight) + reference.0.mul_f64(weight);
        self.now = reference;
        self.lately = reference.max(Reference(faded));
    }

    /// Notes which of the connected nodes have stalled, and which have got over it.
    pub fn count_stalls<'a>(&mut self, nodes: impl Iterator<Item = &'a mut Delays>, now: Time) {
        let (mut all, mut fitful) = (0, 0);
        for node in nodes {
            let is_stalled = node.total(now) >= STALL;
            if std::mem::replace(&mut node.is_stalled, is_stalled) && !is_stalled {
                node.went_on_at = Some(now);
            }
            all += 1;
            fitful += usize::from(node.went_on_at.is_some_and(|at| now - at < LOAD_LASTS));
        }
        self.are_fitful = fitful > STALLED_BY_CHANCE_MAX.min(all / 2);
    }

    /// Whether most have been slow at some time in the last seconds.
    pub fn were_loaded(&self, now: Time) -> bool {
        self.loaded_at.is_some_and(|at| now - at < LOAD_LASTS)
    }
}

#[derive(Debug)]
pub(super) struct Delays {
    pub gauge: Gauge,
    /// How long its syncs take, as it last said.
    pub sync: Duration,
    /// For how long its oldest unanswered append had waited at the last tick.
    pub waited: Duration,
    /// The last round trips. Only the least counts, because any network loses a packet now and then.
    trips: [Duration; 2],
    /// When each ping left that has no answer yet, oldest first.
    pings: VecDeque<Time>,
    answered_at: Option<Time>,
    pub heard_at: Time,
    is_stalled: bool,
    /// When its last stall ended.
    went_on_at: Option<Time>,
}

impl Default for Delays {
    fn default() -> Self {
        let (sync, waited, trips, pings, answered_at, heard_at, is_stalled, went_on_at) = Default::default();
        Self {
            gauge: Gauge::new(PATIENCE),
            sync,
            waited,
            trips,
            pings,
            answered_at,
            heard_at,
            is_stalled,
            went_on_at,
        }
    }
}

impl Delays {
    pub fn on_ping(&mut self, now: Time) {
        self.pings.push_back(now);
    }

    pub fn on_pong(&mut self, sync: Duration, now: Time) {
        let Some(sent) = self.pings.pop_front() else { return };
        self.trips = [self.trips[1], now - sent];
        self.sync = sync;
        self.answered_at = Some(now);
    }

    pub fn on_disconnected(&mut self) {
        self.pings.clear();
        self.answered_at = None;
    }

    /// Its round trip, if it has answered a ping so recently that it has had no time to fall sick.
    pub fn fresh_trip(&self, now: Time) -> Option<Duration> {
        self.answered_at.filter(|&at| now - at < PATIENCE).map(|_| self.last_trip())
    }

    pub fn is_silent(&self, now: Time) -> bool {
        self.pings.front().is_some_and(|&sent| now - sent.max(self.heard_at) >= SILENT_AFTER)
    }

    pub fn total(&self, now: Time) -> Duration {
        self.disk(now) + self.trip(now)
    }

    pub fn is_behind(&self, peers: &Peers, now: Time) -> bool {
        let tolerance = peers.lately.tolerance();
        match peers.now.is_loaded() || peers.are_fitful {
            true => self.total(now) > 2 * tolerance + STOPPED,
            false => self.total(now) > tolerance || self.is_silent(now),
        }
    }

    fn last_trip(&self) -> Duration {
        self.trips[0].min(self.trips[1])
    }

    /// Counting a ping that is on its way.
    fn trip(&self, now: Time) -> Duration {
        self.last_trip().max(now - self.pings.front().copied().unwrap_or(now))
    }

    fn disk(&self, now: Time) -> Duration {
        self.sync.max(self.waited.saturating_sub(self.trip(now)))
    }
}

/// How the connected nodes fare, of which some are in use. `None` if none answers: the lane is then cut off itself.
pub(super) fn reference<'a>(nodes: impl Iterator<Item = (&'a Delays, bool)>, now: Time) -> Option<Reference> {
    let is_peer = |&(node, is_in_use): &(&Delays, bool)| {
        (is_in_use || node.fresh_trip(now).is_some()) && !node.is_silent(now)
    };
    let mut peers: Vec<_> = nodes.filter(is_peer).collect();
    let of_all = Reference::of(peers.iter().map(|(node, _)| node.disk(now)))?;
    // A sick node is idle, and must not make the others look slow.
    narrow(&mut peers, |(node, _)| !node.gauge.is_sick(now));
    let disks = of_all.max(Reference::of(peers.iter().map(|(node, _)| node.disk(now)))?);
    // A node whose disk is far behind may leave pings unread.
    narrow(&mut peers, |(node, _)| node.disk(now) <= disks.tolerance());
    narrow(&mut peers, |&(_, is_in_use)| is_in_use);
    let trips = Reference::of(peers.iter().map(|(node, _)| node.trip(now)))?;
    Some(Reference(disks.0 + trips.0))
}

/// Keeps only the peers that are `preferred`, unless none is.
fn narrow<T>(peers: &mut Vec<T>, preferred: impl Fn(&T) -> bool) {
    if peers.iter().any(&preferred) {
        peers.retain(preferred);
    }
}
