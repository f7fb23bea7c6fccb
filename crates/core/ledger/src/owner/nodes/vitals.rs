//! A lane's one model of a storage node's health.
//!
//! A node's *wait* is the time that its disk and its link add to a write, beyond the distance of its rack. It is *silent*
//! while it says nothing to a ping, or while two nodes of its rack do. It is *late* while its wait is several times the
//! *norm*, which is the wait of the prompter half of the nodes, each as it is now or by its recent mean, whichever is longer.
//! A silent node gets no new seat, and one that stays late is [sick](crate::gauge) and loses its seats. Neither holds a
//! lane back. How long it may stay late depends on [how long others have been](super::jitter), unless so many seats have
//! failed that a quorum waits. The one excuse is a [shortage](super::shortage), in which whole ack quorums have queues: a
//! node that still answers is then not blamed for its own.
//!
//! The mean is what keeps a lossy network, whose links stall in turn, from being blamed on each node in turn. One short
//! pause of all the disks hardly moves it. No promise depends on any of this.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::gauge::{Gauge, Reference};

/// Among peers that are never late, a node is sick once it has been late for this long.
pub(super) const PATIENCE: Duration = Duration::from_millis(500);
/// A node that runs says something far sooner after a ping, even if its disk has hung.
const SILENT_AFTER: Duration = Duration::from_millis(300);
/// The time over which a wait is averaged.
const MEMORY: Duration = Duration::from_secs(5);

/// The two parts of a node's wait.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Wait {
    disk: Duration,
    link: Duration,
}

/// What a lane has measured of one node.
#[derive(Debug)]
pub(super) struct Vitals {
    pub gauge: Gauge,
    /// How long its syncs take, as it last said.
    pub sync: Duration,
    /// For how long its oldest unanswered append had waited at the last tick.
    pub waited: Duration,
    /// The least round trip to any node of its rack.
    pub distance: Duration,
    /// When the last review took place, if that found it silent.
    pub silent_at: Option<Time>,
    /// The verdict of the last review: its queue, however long, is the fault of a shortage.
    pub is_excused: bool,
    /// For how long it has been late without a break.
    pub late_for: Duration,
    /// For how long it has not been prompt, since it was late with seats of this lane.
    pub spell: Option<Duration>,
    mean: Wait,
    /// The last round trips. Only the lesser counts, because any network loses a packet now and then.
    trips: [Duration; 2],
    /// The least round trip on this connection.
    least_trip: Option<Duration>,
    /// When each ping left that has no answer yet, oldest first.
    pings: VecDeque<Time>,
    ponged_at: Option<Time>,
    heard_at: Time,
}

impl Default for Vitals {
    fn default() -> Self {
        Self {
            gauge: Gauge::new(PATIENCE),
            sync: Duration::ZERO,
            waited: Duration::ZERO,
            distance: Duration::ZERO,
            silent_at: None,
            is_excused: false,
            late_for: Duration::ZERO,
            spell: None,
            mean: Wait::default(),
            trips: Default::default(),
            least_trip: None,
            pings: VecDeque::new(),
            ponged_at: None,
            heard_at: Time::default(),
        }
    }
}

impl Vitals {
    pub fn on_ping(&mut self, now: Time) {
        self.pings.push_back(now);
    }

    pub fn on_pong(&mut self, sync: Duration, now: Time) {
        let Some(sent) = self.pings.pop_front() else { return };
        let trip = now - sent;
        self.trips = [self.trips[1], trip];
        self.least_trip = Some(self.least_trip.map_or(trip, |least| least.min(trip)));
        self.sync = sync;
        self.ponged_at = Some(now);
        self.heard_at = now;
    }

    pub fn on_heard(&mut self, now: Time) {
        self.heard_at = now;
    }

    pub fn on_disconnected(&mut self) {
        self.pings.clear();
        (self.late_for, self.spell) = (Duration::ZERO, None);
        (self.ponged_at, self.least_trip, self.silent_at) = (None, None, None);
    }

    /// Whether only a ping now would keep it among those that have [just spoken](Self::has_just_spoken).
    pub fn needs_ping(&self, now: Time) -> bool {
        self.pings.is_empty() && now - self.heard_at >= SILENT_AFTER / 2
    }

    /// Whether it is late, although no ping is on its way that could show otherwise.
    pub fn looks_late_by_old_trips(&self) -> bool {
        self.pings.is_empty() && !self.late_for.is_zero()
    }

    pub fn least_trip(&self) -> Option<Duration> {
        self.least_trip
    }

    /// Its round trip, if it has answered a ping so recently that it has had no time to fall sick.
    pub fn fresh_trip(&self, now: Time) -> Option<Duration> {
        self.ponged_at.filter(|&at| now - at < PATIENCE).map(|_| self.last_trip())
    }

    /// Whether the last review found it silent, and it has not spoken since.
    pub fn is_silent(&self) -> bool {
        self.silent_at.is_some_and(|at| self.heard_at < at)
    }

    /// Whether it has said anything so recently that it cannot be silent.
    pub fn has_just_spoken(&self, now: Time) -> bool {
        now - self.heard_at < SILENT_AFTER + self.distance
    }

    /// Whether it has left a ping without any word for longer than a running node does.
    pub fn ignores_pings(&self, now: Time) -> bool {
        let is_old = |&sent: &Time| now - sent >= SILENT_AFTER + self.distance;
        self.pings.front().is_some_and(is_old) && !self.has_just_spoken(now)
    }

    pub fn wait(&self, now: Time) -> Wait {
        // A ping that is on its way counts too.
        let trip = self.last_trip().max(now - self.pings.front().copied().unwrap_or(now));
        Wait {
            disk: self.sync.max(self.waited.saturating_sub(trip)),
            link: trip.saturating_sub(self.distance),
        }
    }

    /// Adds the time that has `elapsed` since the last review to its mean.
    pub fn remember(&mut self, elapsed: Duration, now: Time) {
        let (wait, weight) = (self.wait(now), elapsed.div_duration_f64(MEMORY));
        let blend = |mean: Duration, wait: Duration| mean.mul_f64(1.0 - weight) + wait.mul_f64(weight);
        self.mean = Wait { disk: blend(self.mean.disk, wait.disk), link: blend(self.mean.link, wait.link) };
    }

    /// Whether its wait is longer than its syncs explain. A write waits for up to two.
    pub fn has_queue(&self, now: Time) -> bool {
        !self.is_silent() && Reference(self.wait(now).total().saturating_sub(2 * self.sync)).is_loaded()
    }

    fn last_trip(&self) -> Duration {
        self.trips[0].min(self.trips[1])
    }
}

impl Wait {
    pub fn total(self) -> Duration {
        self.disk + self.link
    }
}

/// A node by which the others may be measured.
pub(super) struct Peer {
    wait: Wait,
    is_sick: bool,
    is_in_use: bool,
}

impl Peer {
    /// `None` if the node is silent, or if its figures are old.
    pub fn of(node: &Vitals, is_in_use: bool, now: Time) -> Option<Self> {
        let Wait { disk, link } = node.wait(now);
        let wait = Wait { disk: disk.max(node.mean.disk), link: link.max(node.mean.link) };
        let counts = (is_in_use || node.fresh_trip(now).is_some()) && !node.is_silent();
        counts.then(|| Self { wait, is_sick: node.gauge.is_sick(now), is_in_use })
    }
}

/// The wait of the prompter half of the peers. `None` without any: the lane is then cut off itself.
///
/// Disks are compared among all, so that a few sick seats are not the measure. Links are compared only among the nodes
/// in use, so that a lane whose own link is full accuses nobody.
pub(super) fn norm(peers: impl Iterator<Item = Peer>) -> Option<Reference> {
    let mut peers = Vec::from_iter(peers);
    let of_all = Reference::of(peers.iter().map(|peer| peer.wait.disk))?;
    // A sick node is idle, and must not make the others look slow.
    narrow(&mut peers, |peer| !peer.is_sick);
    let disks = of_all.max(Reference::of(peers.iter().map(|peer| peer.wait.disk))?);
    // A node whose disk is far behind may leave pings unread.
    narrow(&mut peers, |peer| peer.wait.disk <= disks.tolerance());
    narrow(&mut peers, |peer| peer.is_in_use);
    let links = Reference::of(peers.iter().map(|peer| peer.wait.link))?;
    Some(Reference(disks.0 + links.0))
}

/// Keeps only the peers that are `preferred`, unless none is.
fn narrow<T>(peers: &mut Vec<T>, preferred: impl Fn(&T) -> bool) {
    if peers.iter().any(&preferred) {
        peers.retain(preferred);
    }
}
