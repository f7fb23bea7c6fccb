//! The review of the nodes at each tick, by [the model](super::vitals), and the pings that feed it.
//!
//! Nodes in use are pinged at every tick. The idle ones take turns, or pings would grow with the square of the cluster.
//! The whole [circle](crate::owner::circle) is pinged before seats are chosen, and while any node is silent, because a power cut or
//! a switch takes many at once.

use std::collections::BTreeMap;
use std::time::Duration;

use super::shortage::Shortage;
use super::vitals::{self, PATIENCE, Peer};
use super::{Node, Nodes};
use crate::{NodeName, Time};

/// One late tick must not be a whole debt.
const VERDICT_LASTS_MAX: Duration = Duration::from_millis(150);
/// Peers that are slow themselves could relieve a node of little, so among them it is late only by this much more.
const LOADED_MARGIN: Duration = Duration::from_secs(1);
/// With so many silent nodes, a rack's others are taken for silent too until they speak.
const SILENT_IN_RACK: usize = 2;

#[derive(Default)]
struct RackState {
    least_trip: Option<Duration>,
    ignoring_pings: usize,
}

impl Nodes {
    /// Judges each node. Call it at every tick, with whether most seats of some stream have queues, and with how many
    /// seats of a write set its ack quorum can do without.
    pub(in crate::owner) fn review(&mut self, has_quorum_queue: bool, spare_seats: usize, now: Time) {
        let elapsed = (now - self.reviewed_at.replace(now).unwrap_or(now)).min(VERDICT_LASTS_MAX);
        self.review_racks(now);
        self.shortage.note(has_quorum_queue, elapsed, now);
        self.judge(spare_seats, elapsed, now);
        self.reviews += 1;
        let has_silent = self.linked().any(|(_, node)| node.is_silent());
        let turn = self.reviews.checked_rem(self.connected);
        for (index, node) in self.by_name.values_mut().filter(|node| node.is_linked()).enumerate() {
            let is_in_doubt = node.vitals.gauge.is_in_doubt(now);
            // Without a fresh answer, one slow trip would go on counting against a node.
            let is_watched = if node.is_outside {
                is_in_doubt && node.vitals.looks_late_by_old_trips()
            } else {
                has_silent || is_in_doubt
            };
            node.is_ping_due |= is_watched || node.is_in_use() || turn == Some(index);
        }
        self.has_pings_due = true;
    }

    /// Pings the nodes of the circle that have been quiet. Returns whether each has just spoken, or is known to be silent.
    pub(in crate::owner) fn call_all(&mut self, now: Time) -> bool {
        let mut are_known = true;
        for node in self.by_name.values_mut().filter(|node| node.is_linked() && !node.is_outside) {
            are_known &= node.has_just_spoken(now) || node.is_silent();
            node.is_ping_due |= node.vitals.needs_ping(now);
            self.has_pings_due |= node.is_ping_due;
        }
        are_known
    }

    /// The nodes to which a ping must now be sent, on their write connections.
    pub fn take_pings(&mut self, now: Time) -> Vec<NodeName> {
        let mut due = Vec::new();
        if std::mem::take(&mut self.has_pings_due) {
            for (name, node) in &mut self.by_name {
                if std::mem::take(&mut node.is_ping_due) && node.is_linked() {
                    node.vitals.on_ping(now);
                    due.push(name.clone());
                }
            }
        }
        due
    }

    pub(in crate::owner) fn shortage(&self) -> &Shortage {
        &self.shortage
    }

    /// Finds each node's distance, and whether it is silent.
    fn review_racks(&mut self, now: Time) {
        let mut racks = BTreeMap::<_, RackState>::new();
        for (_, node) in self.linked() {
            let rack = racks.entry(node.record.rack.clone()).or_default();
            rack.least_trip = rack.least_trip.into_iter().chain(node.vitals.least_trip()).min();
            rack.ignoring_pings += usize::from(node.vitals.ignores_pings(now));
        }
        for node in self.by_name.values_mut().filter(|node| node.is_linked()) {
            let rack = &racks[&node.record.rack];
            let is_suspected = node.record.rack.is_some() && rack.ignoring_pings >= SILENT_IN_RACK;
            let is_silent = node.vitals.ignores_pings(now) || (is_suspected && !node.has_just_spoken(now));
            node.vitals.distance = rack.least_trip.unwrap_or_default();
            self.changed |= node.vitals.silent_at.is_some() != is_silent && !node.is_outside;
            node.vitals.silent_at = is_silent.then_some(now);
        }
    }

    fn judge(&mut self, spare_seats: usize, elapsed: Duration, now: Time) {
        let is_shortage = self.shortage.is_on(now);
        for node in self.by_name.values_mut().filter(|node| node.is_linked() && !node.is_silent()) {
            node.vitals.remember(elapsed, now);
        }
        let peers = self.linked().filter_map(|(_, node)| Peer::of(&node.vitals, node.is_in_use(), now));
        let Some(norm) = vitals::norm(peers) else { return };
        if norm.is_loaded() {
            self.shortage.note_slow_peers(now);
        }
        let has_prompt_peers = !self.shortage.had_slow_peers(now);
        let tolerance = norm.tolerance() + if norm.is_loaded() { LOADED_MARGIN } else { Duration::ZERO };
        // Two slow disks of one write set make a shortage too, but prompt peers can end it.
        let has_fault = |node: &Node| {
            node.is_silent() || node.has_stopped(now) || (has_prompt_peers && node.sync_time() > tolerance)
        };
        self.jitter.age(elapsed);
        for node in self.by_name.values_mut().filter(|node| node.is_linked()) {
            node.vitals.is_excused = is_shortage && !has_fault(node);
            let wait = node.wait(now);
            let is_late = wait > tolerance && !node.vitals.is_excused;
            node.vitals.late_for = if is_late { node.vitals.late_for + elapsed } else { Duration::ZERO };
            // An idle node is prompt whatever ails it, so only a spell that began under this lane's writes counts.
            let spell = node.vitals.spell.take().or((is_late && node.seats > 0).then_some(Duration::ZERO));
            match spell {
                Some(spell) if wait <= norm.tolerance() => {
                    self.jitter.note_recovery(spell, node.vitals.gauge.debt())
                }
                _ => node.vitals.spell = spell.map(|spell| spell + elapsed),
            }
        }
        let is_failed_seat =
            |node: &Node| node.seats > 0 && node.vitals.late_for >= PATIENCE && has_fault(node);
        let may_lack_quorum = self.linked().filter(|(_, node)| is_failed_seat(node)).count() > spare_seats;
        for (name, node) in self.by_name.iter_mut().filter(|(_, node)| node.is_linked()) {
            let was_sick = node.is_sick(now);
            let patience =
                if may_lack_quorum && is_failed_seat(node) { PATIENCE } else { self.jitter.patience() };
            node.vitals.gauge.set_patience(patience, now);
            node.vitals.gauge.judge(!node.vitals.late_for.is_zero(), elapsed, now);
            if node.is_sick(now) && !was_sick {
                probe::reached("nodes: one is sick");
                let (wait, seats) = (node.wait(now), node.seats);
                tracing::warn!(node = %name, ?wait, peers = ?norm.0, ?patience, seats, "avoiding a slow storage node");
                self.changed = true;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Welcome;
    use crate::{Seat, StorageRecord, StorageState};

    #[test]
    fn a_node_that_was_never_reached_does_not_pass_a_slow_link_off_as_distance() {
        let (mut nodes, trip) = (Nodes::default(), Duration::from_millis(150));
        for (name, state) in [("forgotten", StorageState::Lost), ("running", StorageState::Active)] {
            let (address, http_port, disk, incarnation, pledge, standing) = Default::default();
            let rack = Some(name.into());
            let record =
                StorageRecord { address, http_port, disk, incarnation, rack, pledge, standing, state };
            nodes.set_record(name.into(), Some(record));
        }
        let seat = Seat { node: "running".into(), disk: Default::default(), incarnation: Default::default() };
        nodes.welcomed(Welcome { seat, status: Default::default() });
        let mut now = Time(0);
        for _ in 0..2 {
            let vitals = &mut nodes.by_name.get_mut("running").unwrap().vitals;
            vitals.on_ping(now);
            now = now + trip;
            vitals.on_pong(Duration::ZERO, now);
        }
        nodes.review_racks(now);
        assert_eq!(nodes.shortest_trip(now), trip);
    }
}
