//! A node of any role, as the last visits found it.

use std::time::{Duration, Instant};

use ledger::Incarnation;
pub use records::Role;
use transport::call::Connection;
use transport::node_build::Build;

use crate::bulletin::Bulletin;
use crate::forecast::Forecast;
use crate::sample::{Histogram, Sample};
use crate::visit::Visit;

/// Every generation that closes is behind for a moment, until its holders have compared it with their index.
const SETTLING: Duration = Duration::from_secs(3);
/// Files grow in steps, so a shorter look says little about their pace.
const GROWTH_SEEN_FOR: Duration = Duration::from_secs(10);
const FILLING_FROM: f64 = 0.75;
const FILLING_WITHIN: Duration = Duration::from_secs(900);

#[derive(Default)]
pub struct Node {
    pub incarnation: Incarnation,
    pub is_being_visited: bool,
    pub connection: Option<Connection>,
    /// The last visit failed.
    pub is_silent: bool,
    pub bulletin: Bulletin,
    now: Option<(Instant, Sample)>,
    then: Option<(Instant, Sample)>,
    level_at: Option<Instant>,
    /// When a broker last had shards with holes, and how many.
    holes: Option<(Instant, u64)>,
    /// It falls as a storage node's files grow.
    filling: Forecast,
}

impl Node {
    pub fn new(incarnation: Incarnation) -> Self {
        Self { incarnation, ..Self::default() }
    }

    pub fn visited(&mut self, visit: Option<Visit>) {
        let Some(Visit { connection, at, sample, bulletin }) = visit else {
            *self = Self { is_silent: true, ..Self::new(self.incarnation) };
            return;
        };
        self.is_being_visited = false;
        self.is_silent = false;
        self.connection = connection;
        self.bulletin = bulletin;
        self.read(at, sample);
    }

    pub fn read(&mut self, at: Instant, sample: Sample) {
        if sample.get("storage_generations_behind") == Some(0.0) {
            self.level_at = Some(at);
        }
        if let Some(stored) = sample.get("storage_stored_bytes") {
            self.filling.note(at, u64::MAX - stored as u64);
        }
        match sample.get("broker_shards_with_holes") {
            Some(shards) if shards > 0.0 => self.holes = Some((at, shards as u64)),
            _ => _ = self.holes.take_if(|(seen, _)| at - *seen > 2 * SETTLING),
        }
        self.then = self.now.replace((at, sample));
    }

    pub fn gauge(&self, name: &str) -> Option<u64> {
        Some(self.now.as_ref()?.1.get(name)? as u64)
    }

    pub fn build(&self) -> Option<&Build> {
        self.now.as_ref()?.1.build.as_ref()
    }

    /// How much more a storage node can take before it is full. One of release 0.1.0 does not tell its reserve.
    pub fn usable_bytes(&self) -> Option<u64> {
        let is_full = self.gauge("storage_full") == Some(1);
        is_full
            .then_some(0)
            .or_else(|| self.gauge("storage_usable_bytes"))
            .or_else(|| self.gauge("storage_free_bytes"))
    }

    /// The share of a storage node's room that is taken. It is 1 once the node is full.
    pub fn fullness(&self) -> Option<f64> {
        let (stored, usable) = (self.gauge("storage_stored_bytes")? as f64, self.usable_bytes()? as f64);
        Some(if usable == 0.0 { 1.0 } else { stored / (stored + usable) })
    }

    /// When a storage node will be full, if its files go on growing as they have lately.
    pub fn seconds_until_full(&self) -> Option<f64> {
        self.filling.seconds_for(self.usable_bytes().filter(|&usable| usable > 0)?, GROWTH_SEEN_FOR)
    }

    /// Whether a storage node is not full yet, but somebody should make room now.
    pub fn is_filling(&self) -> bool {
        self.usable_bytes() > Some(0)
            && (self.fullness() >= Some(FILLING_FROM)
                || self.seconds_until_full().is_some_and(|seconds| seconds < FILLING_WITHIN.as_secs_f64()))
    }

    /// The closed generations of which a storage node lacks something.
    pub fn behind(&self) -> u64 {
        let is_settling = self.level_at.is_some_and(|at| at.elapsed() < SETTLING);
        self.gauge("storage_generations_behind").filter(|_| !is_settling).unwrap_or(0)
    }

    /// The shards of a broker in which a seat lacks entries. They count until a storage node would call them [behind](Self::behind).
    pub fn holes(&self) -> u64 {
        self.holes.map_or(0, |(_, shards)| shards)
    }

    /// A counter's growth in a second.
    pub fn rate(&self, name: &str) -> Option<f64> {
        let seconds = match self.growth("broker_lane_microseconds_total") {
            // A broker's counters are as old as its last report, so they are timed by the lanes' own clocks.
            Some(micros) => micros / 1e6 / self.gauge("broker_lanes")? as f64,
            None => (self.now.as_ref()?.0 - self.then.as_ref()?.0).as_secs_f64(),
        };
        Some(self.growth(name)? / seconds).filter(|rate| rate.is_finite())
    }

    /// The share of their time that a broker's lanes have worked.
    pub fn busy(&self) -> Option<f64> {
        Some(
            self.rate("broker_lane_busy_microseconds_total")?
                / self.rate("broker_lane_microseconds_total")?,
        )
    }

    pub fn histogram(&self, name: &str) -> Histogram {
        let samples = self.now.as_ref().zip(self.then.as_ref());
        samples.map(|((_, now), (_, then))| now.histogram_since(then, name)).unwrap_or_default()
    }

    fn growth(&self, name: &str) -> Option<f64> {
        self.now.as_ref()?.1.since(&self.then.as_ref()?.1, name)
    }
}
