//! Choosing the seats of a new generation: healthy nodes first, then across racks, then the least used.

use std::cmp::Reverse;

use rand::Rng;
use smol_str::SmolStr;

use super::{Env, Health, Node};
use crate::{NodeName, Seat};

struct Candidate {
    seat: Seat,
    rack: Option<SmolStr>,
    health: Health,
    crowding: f64,
}

impl Env {
    /// The health of the best write set to be had, or `None` if it would make no ack quorum.
    pub(super) fn best_health(&self) -> Option<usize> {
        let (mut seats, mut sum) = (0, 0);
        for health in [Health::Good, Health::Poor, Health::Full] {
            let count = self.count(health).min(self.replication.write_quorum() - seats);
            seats += count;
            sum += count * health as usize;
        }
        (seats >= self.replication.ack_quorum()).then_some(sum)
    }

    /// Whether a quorum needs a full node's reserve. Messages must then stay out of the log: they would
    /// use the reserve up, and the first that no seat took would hold up every ack and barrier behind it.
    pub fn is_out_of_room(&self) -> bool {
        let with_room = self.count(Health::Good) + self.count(Health::Poor);
        with_room < self.replication.ack_quorum() && self.count(Health::Full) > 0
    }

    fn count(&self, health: Health) -> usize {
        self.nodes.iter().filter(|(_, node)| node.health(self.now.time) == health).count()
    }

    /// Up to E good seats. Poor, full and then empty ones serve only to make up a write set.
    pub(super) fn choose_seats(&mut self) -> Option<Vec<Option<Seat>>> {
        self.best_health()?;
        let mut candidates = self.candidates();
        let write_quorum = self.replication.write_quorum();
        let good = candidates.iter().filter(|candidate| candidate.health == Health::Good).count();
        let count = good.clamp(write_quorum, self.replication.seats());

        let mut chosen: Vec<Candidate> = Vec::with_capacity(count);
        while chosen.len() < count && !candidates.is_empty() {
            let place = chosen.len();
            let rack_clashes = |candidate: &Candidate| {
                let shares_write_set =
                    |other: usize| (place - other).min(count - (place - other)) < write_quorum;
                let same_rack =
                    |other: usize| candidate.rack.is_some() && chosen[other].rack == candidate.rack;
                (0..place).filter(|&other| shares_write_set(other) && same_rack(other)).count()
            };
            let best = (0..candidates.len())
                .min_by_key(|&index| (Reverse(candidates[index].health), rack_clashes(&candidates[index])))
                .expect("candidates remain");
            chosen.push(candidates.remove(best));
        }

        for candidate in &chosen {
            self.nodes.get_mut(&candidate.seat.node).expect("a candidate is a known node").seats += 1;
        }
        let mut seats: Vec<_> = chosen.into_iter().map(|candidate| Some(candidate.seat)).collect();
        seats.resize(count, None);
        Some(seats)
    }

    /// A good node with under half the seats of the others in its rack: it is new, or back from the dead.
    /// Racks are not compared, since a lone node in a rack rightly gets more than its share.
    pub fn underused_node(&self) -> Option<NodeName> {
        let roomiest = self.roomiest();
        let good = || self.nodes.iter().filter(|(_, node)| node.health(self.now.time) == Health::Good);
        let (name, emptiest) = good().min_by_key(|(_, node)| node.seats)?;
        let peers =
            || good().filter(|(_, node)| emptiest.seats == 0 || node.record.rack == emptiest.record.rack);
        let mean = peers().map(|(_, node)| f64::from(node.seats)).sum::<f64>() / peers().count() as f64;
        (crowding(emptiest, 1.0, roomiest) < mean / 2.0).then(|| name.clone())
    }

    /// Every node that can take entries, the least crowded first.
    fn candidates(&mut self) -> Vec<Candidate> {
        let roomiest = self.roomiest();
        let mut candidates = Vec::new();
        for (_, node) in self.nodes.iter() {
            let health = node.health(self.now.time);
            if let Some(seat) = node.occupant().filter(|_| health != Health::Down) {
                // The random part breaks ties, which would otherwise send every broker to the same nodes.
                let crowding = crowding(node, self.rng.random(), roomiest);
                candidates.push(Candidate {
                    seat: seat.clone(),
                    rack: node.record.rack.clone(),
                    health,
                    crowding,
                });
            }
        }
        candidates.sort_by(|a, b| a.crowding.total_cmp(&b.crowding));
        candidates
    }

    fn roomiest(&self) -> u64 {
        self.nodes.iter().map(|(_, node)| node.status().free_bytes).max().unwrap_or(0)
    }
}

/// A node's seats, counted up to four times over as its free space runs short.
fn crowding(node: &Node, extra_seats: f64, roomiest: u64) -> f64 {
    let room = (node.status().free_bytes as f64 + 1.0) / (roomiest as f64 + 1.0);
    (f64::from(node.seats) + extra_seats) / room.max(0.25)
}
