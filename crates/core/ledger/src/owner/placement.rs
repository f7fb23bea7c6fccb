//! Choosing the seats of a new generation. Within [what the racks allow](crate::racks), healthy nodes come first, then
//! those in further racks, then those of the lane's [copyset], then the least used.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use smallvec::SmallVec;
use smol_str::SmolStr;

use super::copyset::{self, Member};
use super::{Env, Health, Node, seating};
use crate::protocol::Room;
use crate::racks::{self, Rack};
use crate::{NodeName, Seat, Standing, StorageState, pledge};

/// All lanes together may have unconfirmed at most the cluster's free space divided by this. It is large because a
/// lane's figures can be some seconds old.
const UNCONFIRMED_PART: usize = 32;
const UNCONFIRMED_BYTES_MIN: usize = 64 << 10;

struct Candidate {
    seat: Seat,
    rack: Option<SmolStr>,
    health: Health,
    /// It has not just answered, so it may have gone unnoticed.
    is_unheard: bool,
    is_substitute: bool,
    /// Other nodes are shared, and to write to this one would cost a further sync in every beat.
    is_resting: bool,
    crowding: f64,
}

impl Env {
    /// The health of the best write set to be had, or `None` if it would make no ack quorum.
    pub(super) fn best_health(&self) -> Option<usize> {
        let best = self.best_write_set();
        (best.len() >= self.replication.ack_quorum()).then(|| best.iter().map(|&it| it as usize).sum())
    }

    /// While an ack quorum has room, producers are let in. A full node then gets no seat, or they would use up its reserve.
    fn best_write_set(&self) -> SmallVec<[Health; 8]> {
        let mut best = self.best_seats(self.replication.write_quorum(), |node| self.health_for_seats(node));
        let with_room = best.partition_point(|&health| health > Health::Full);
        if with_room < best.len() && self.has_prompt_quorum_with_room() {
            best.truncate(with_room);
        }
        best
    }

    /// A sick node does not count. Its disk may have hung, and then only a full seat lets acks and barriers through.
    fn has_prompt_quorum_with_room(&self) -> bool {
        let quorum = self.replication.ack_quorum();
        let best = self.best_seats(quorum, |node| {
            if node.is_sick(self.now.time) { Health::Down } else { self.health_for_seats(node) }
        });
        best.len() == quorum && !best.contains(&Health::Full)
    }

    /// Whether a new generation would have a full node among its seats.
    pub(super) fn seats_full_nodes(&self) -> bool {
        self.best_write_set().contains(&Health::Full)
    }

    /// The healths of the best nodes that may share a write set, best first. Every shard asks at every tick, so it stops
    /// once it has `enough`.
    fn best_seats(&self, enough: usize, health_of: impl Fn(&Node) -> Health) -> SmallVec<[Health; 8]> {
        let mut best = SmallVec::new();
        let mut racks = SmallVec::<[Rack; 8]>::new();
        let share_max = self.nodes.racks().share_max(self.replication, self.replication.write_quorum());
        for health in [Health::Good, Health::Poor, Health::Full] {
            for (_, node) in self.nodes.iter().filter(|(_, node)| health_of(node) == health) {
                let rack = node.record.rack.as_ref();
                let taken = || racks.iter().filter(|&&other| other == rack).count();
                if share_max.is_none_or(|share_max| rack.is_some() && taken() < share_max) {
                    best.push(health);
                    racks.push(rack);
                }
                if best.len() == enough {
                    return best;
                }
            }
        }
        best
    }

    /// Whether a new generation would be better spread than one with these seats. That happens when a rack returns to a
    /// cluster that has too few for a limit, or is added to it.
    pub(super) fn could_spread(&self, seats: &[Option<Seat>]) -> bool {
        let racks = self.nodes.racks();
        if racks.count() < 2 {
            return false;
        }
        let seats: SmallVec<[_; 8]> =
            seats.iter().map(|seat| Some(self.nodes.rack_of(&seat.as_ref()?.node))).collect();
        let enough = self.replication.write_quorum();
        let reached = racks::distinct(seats.iter().flatten().copied(), enough);
        let good = self.nodes.iter().filter(|(_, node)| self.is_good_for_seats(node));
        let within_reach = || racks::distinct(good.map(|(_, node)| node.record.rack.as_ref()), reached + 1);
        racks.is_crowded(self.replication, &seats) || (reached < enough && within_reach() > reached)
    }

    fn is_good_for_seats(&self, node: &Node) -> bool {
        self.health_for_seats(node) == Health::Good && self.may_have_seats(node)
    }

    pub(super) fn may_have_seats(&self, node: &Node) -> bool {
        self.nodes.racks().admits(self.replication, node.record.rack.as_ref(), [])
    }

    /// How well a node would take a new generation.
    fn health_for_seats(&self, node: &Node) -> Health {
        if node.is_silent() { Health::Down } else { self.health_if_it_answers(node) }
    }

    /// Only a member takes a generation, and only under the roll call it signed.
    pub(super) fn health_if_it_answers(&self, node: &Node) -> Health {
        let Standing { is_member, signed, .. } = node.record.standing;
        let is_eligible = self.roll_call.is_over && is_member && signed == self.roll_call.id;
        if is_eligible { self.health_if_staying(node) } else { Health::Down }
    }

    /// A draining node takes nothing new, however few others are left. Once no generation names it, an operator is told that
    /// it can be switched off.
    fn health_if_staying(&self, node: &Node) -> Health {
        if node.is_draining() { Health::Down } else { node.health(self.now.time) }
    }

    /// Whether an ack quorum can be had only with a full node. Messages must then stay out of the log: they would
    /// use up that node's reserve, and the first that no seat took would hold up every ack and barrier behind it.
    pub fn is_out_of_room(&self) -> bool {
        let quorum = self.replication.ack_quorum();
        let best = self.best_seats(quorum, |node| {
            let is_gone = node.is_silent() || node.has_stopped(self.now.time);
            if is_gone { Health::Down } else { self.health_if_staying(node) }
        });
        let is_full = |(_, node): (_, &Node)| node.health(self.now.time) == Health::Full;
        best.contains(&Health::Full) || (best.len() < quorum && self.nodes.iter().any(is_full))
    }

    /// How much this lane may have unconfirmed without risk to the reserves. When the last nodes fill, what
    /// is on its way must still fit, or it would stop the acks and trims that make room.
    pub fn room_for_unconfirmed(&self) -> usize {
        (self.ample_bytes() as usize / self.rank.lanes / UNCONFIRMED_PART).max(UNCONFIRMED_BYTES_MIN)
    }

    /// About how much more the cluster can store. Once it is out of room, any full node may be sent all of that.
    pub fn free_bytes(&self) -> u64 {
        if !self.is_out_of_room() {
            return self.ample_bytes().min(self.room_beside_the_roomiest().unwrap_or(u64::MAX));
        }
        let full = self.nodes.iter().filter(|(_, node)| node.health(self.now.time) == Health::Full);
        full.map(|(_, node)| node.status().free_bytes).min().unwrap_or(0)
    }

    /// For how much, in all its copies, the nodes that are not full have room.
    fn ample_bytes(&self) -> u64 {
        let free = self.ample_nodes().map(|node| node.status().free_bytes).fold(0, u64::saturating_add);
        free / self.replication.write_quorum() as u64
    }

    /// For how much there is room in the copies that the roomiest rack, or node, cannot take. `None` if it needs no other.
    fn room_beside_the_roomiest(&self) -> Option<u64> {
        let write_quorum = self.replication.write_quorum();
        let share_max = self.nodes.racks().share_max(self.replication, write_quorum);
        let mut places = BTreeMap::<_, u64>::new();
        for (index, node) in self.ample_nodes().enumerate() {
            let place = if share_max.is_some() { (node.record.rack.as_ref(), 0) } else { (None, index) };
            let free = places.entry(place).or_default();
            *free = free.saturating_add(node.status().free_bytes);
        }
        let others = places.values().copied().fold(0, u64::saturating_add) - places.values().max()?;
        let share = share_max.unwrap_or(1);
        let copies = write_quorum.min(places.len() * share).saturating_sub(share);
        others.checked_div(copies as u64).filter(|_| self.replication.ack_quorum() > 1)
    }

    fn ample_nodes(&self) -> impl Iterator<Item = &Node> {
        let has_room = |node: &&Node| {
            node.record.state == StorageState::Active
                && node.status().room == Room::Ample
                && self.may_have_seats(node)
        };
        self.nodes.iter().map(|(_, node)| node).filter(has_room)
    }

    /// Up to E good seats, as many as the racks allow. Poor and then empty ones serve only to make up a write set, and
    /// full ones only if there is no ack quorum without them.
    pub(super) fn choose_seats(&mut self) -> Option<Vec<Option<Seat>>> {
        self.best_health()?;
        let mut candidates = self.candidates();
        if !self.seats_full_nodes() {
            candidates.retain(|candidate| candidate.health > Health::Full);
        }
        let traits: Vec<_> = candidates.iter().map(|it| (it.health, it.rack.as_ref())).collect();
        let seat = |count| seating::seat(&traits, count, self.nodes.racks(), self.replication);
        let write_quorum = self.replication.write_quorum();
        let striped = (write_quorum + 1..=self.replication.seats()).rev().find_map(|count| {
            let chosen = seat(count);
            let good = chosen.iter().filter(|&&index| candidates[index].health == Health::Good);
            (good.count() == count).then_some(chosen)
        });
        let chosen = striped.unwrap_or_else(|| seat(write_quorum));

        let mut seats: Vec<_> =
            chosen.into_iter().map(|index| Some(candidates[index].seat.clone())).collect();
        seats.resize(seats.len().max(write_quorum), None);
        // After a change of the racks, this lasts until a node has witnessed it.
        let pledge_of =
            |seat: &Option<Seat>| self.nodes.get(&seat.as_ref()?.node)?.record.pledge.rack.as_ref();
        if pledge::is_broken_by(self.replication, &Vec::from_iter(seats.iter().map(pledge_of))) {
            return None;
        }
        for seat in seats.iter().flatten() {
            self.nodes.get_mut(&seat.node).expect("a candidate is a known node").seats += 1;
        }
        Some(seats)
    }

    /// A good node of the copyset that has under half the seats of the others in its rack, because it is new or has
    /// come back. Racks are not compared, since a lone node in a rack rightly gets more than its share.
    pub fn underused_node(&self) -> Option<NodeName> {
        let shares = self.shares();
        let good = || {
            let members =
                shares.iter().filter_map(|(name, &share)| Some((name, self.nodes.get(name)?, share)));
            members.filter(|(_, node, _)| self.health_for_seats(node) == Health::Good)
        };
        let crowding = |&(_, node, share): &(_, &Node, f64)| (f64::from(node.seats) + 1.0) / share;
        let emptiest = good().min_by(|a, b| crowding(a).total_cmp(&crowding(b)))?;
        let (name, node, _) = emptiest;
        let peers = good().filter(|(_, peer, _)| node.seats == 0 || peer.record.rack == node.record.rack);
        let (seats, width) = peers.fold((0.0, 0.0), |(seats, width), (_, peer, share)| {
            (seats + f64::from(peer.seats), width + share)
        });
        (crowding(&emptiest) < seats / width / 2.0).then(|| name.clone())
    }

    /// The lane's copyset, if that is just one set of seats and all of them are good.
    pub fn only_seats(&self) -> Option<Vec<NodeName>> {
        let names: Vec<_> = self.shares().into_keys().collect();
        let is_good = |name: &NodeName| self.nodes.get(name).is_some_and(|node| self.is_good_for_seats(node));
        let enough = self.replication.seats();
        let reached = racks::distinct(names.iter().map(|name| self.nodes.rack_of(name)), enough);
        (names.len() == enough && reached == enough && names.iter().all(is_good)).then_some(names)
    }

    /// How long it is until the ring is shuffled, and the copysets change.
    pub(super) fn until_shuffle(&self) -> Duration {
        let period = self.tuning.roll_age_seconds.max(1).saturating_mul(1000);
        Duration::from_millis(period - self.now.wall.0 % period)
    }

    /// Every node that can take entries: the copyset, least crowded first; then the substitutes that the
    /// lane already uses; then the rest, and of those the resting ones last. All that have just answered come before any that has not.
    fn candidates(&mut self) -> Vec<Candidate> {
        let shares = self.shares();
        let roomiest = self.roomiest();
        let shared = self.shared_nodes().map(|heads| Vec::from_iter(heads.concat().into_iter().cloned()));
        let mut candidates = Vec::new();
        for (name, node) in self.nodes.iter() {
            let health = self.health_for_seats(node);
            if let Some(seat) = node.occupant().filter(|_| health != Health::Down) {
                let share = shares.get(name).copied();
                // The random part breaks ties, which would otherwise send every broker to the same substitute.
                let seats = f64::from(node.seats) + self.rng.random::<f64>();
                let crowding = match share {
                    Some(share) => seats / share,
                    // Each further node costs the lane a frame in every turn. If the nodes only seem slow
                    // because the lane's own link is full, more frames would keep it so.
                    None if node.seats > 0 => -seats,
                    None => seats / room(node, roomiest),
                };
                candidates.push(Candidate {
                    seat: seat.clone(),
                    rack: node.record.rack.clone(),
                    health,
                    is_unheard: !node.has_just_spoken(self.now.time),
                    is_substitute: share.is_none(),
                    is_resting: shared.as_ref().is_some_and(|shared| !shared.contains(name)),
                    crowding,
                });
            }
        }
        let class = |it: &Candidate| (it.is_unheard, it.is_substitute, it.is_resting);
        candidates.sort_by(|a, b| class(a).cmp(&class(b)).then(a.crowding.total_cmp(&b.crowding)));
        candidates
    }

    /// A dead node keeps its place on the ring. Its load then spreads over a substitute for each lane, where closing
    /// the ring would put it all on its neighbours.
    pub(super) fn shares(&self) -> BTreeMap<NodeName, f64> {
        let period = self.tuning.period(self.now.wall);
        self.shared_set().unwrap_or_else(|| {
            copyset::shares(self.members(), self.rank, self.replication.seats(), period, self.level)
        })
    }

    pub(super) fn members(&self) -> Vec<Member<'_>> {
        let roomiest = self.roomiest();
        let is_active = |node: &Node| node.record.state == StorageState::Active && self.may_have_seats(node);
        let active = self.nodes.iter().filter(|(_, node)| is_active(node));
        let members = active.map(|(name, node)| Member {
            name,
            rack: node.record.rack.as_ref(),
            arc: room(node, roomiest),
        });
        members.collect()
    }

    fn roomiest(&self) -> u64 {
        self.nodes.iter().map(|(_, node)| node.status().free_bytes).max().unwrap_or(0)
    }
}

/// A node's free space against the roomiest's, from a quarter to 1. In steps, so that lanes agree on it.
fn room(node: &Node, roomiest: u64) -> f64 {
    if node.occupant().is_none() {
        return 1.0;
    }
    let room = (node.status().free_bytes as f64 + 1.0) / (roomiest as f64 + 1.0);
    ((room * 8.0).round() / 8.0).max(0.25)
}

#[cfg(test)]
pub(super) mod tests {
    use super::super::{LogTuning, Rank};
    use super::*;
    use crate::protocol::{Status, Welcome};
    use crate::{DiskId, Incarnation, Now, Replication, StorageRecord, WallTime};

    /// A lane that is connected to these nodes, which are equally roomy. A name begins with its rack.
    pub fn env(seats: u8, names: &[&str]) -> Env {
        let replication = Replication::new(seats, 3, 2).unwrap();
        let mut env = Env::new(Now::default(), replication, LogTuning::default(), Default::default(), 1);
        env.roll_call.is_over = true;
        for &name in names {
            let seat = Seat { node: name.into(), disk: DiskId(1), incarnation: Incarnation(1) };
            let record = StorageRecord {
                address: name.into(),
                http_port: 0,
                disk: seat.disk,
                incarnation: seat.incarnation,
                rack: Some(name[..1].into()),
                state: StorageState::Active,
                pledge: Default::default(),
                standing: Standing { is_member: true, ..Standing::default() },
            };
            env.nodes.set_record(name.into(), Some(record));
            env.nodes.welcomed(Welcome { seat, status: Status { free_bytes: 1 << 40, room: Room::Ample } });
        }
        env
    }

    fn shrink_to_a_quarter(env: &mut Env, name: &str) {
        env.nodes.set_status(name, Status { free_bytes: 1 << 38, room: Room::Ample });
    }

    #[test]
    fn the_copyset_changes_once_in_the_time_for_which_a_generation_stays_open() {
        let mut env = env(3, &["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"]);
        env.rank = Rank { index: 0, lanes: 4 };
        env.tuning.roll_age_seconds = 60;
        let mut copyset_at = |millis| {
            env.now.wall = WallTime(millis);
            env.shares()
        };
        assert_eq!(copyset_at(60_000), copyset_at(119_999));
        assert_ne!(copyset_at(119_999), copyset_at(120_000));
    }

    #[test]
    fn a_node_with_a_quarter_of_the_room_is_as_crowded_with_a_quarter_of_the_seats() {
        for (seats, first) in [(9, "small"), (11, "large")] {
            let mut env = env(3, &["large", "small"]);
            shrink_to_a_quarter(&mut env, "small");
            env.nodes.get_mut("large").unwrap().seats = 40;
            env.nodes.get_mut("small").unwrap().seats = seats;
            assert_eq!(env.candidates()[0].seat.node, first);
        }
    }

    #[test]
    fn one_large_disk_makes_no_room_by_itself() {
        for names in [&["a1", "a2", "a3"][..], &["a", "b", "c"], &["a", "b", "c1", "c2"]] {
            let mut env = env(3, names);
            for name in &names[..2] {
                env.nodes.set_status(name, Status { free_bytes: 1 << 20, room: Room::Ample });
            }
            assert_eq!(env.free_bytes(), 1 << 20, "{names:?}");
        }
    }

    #[test]
    fn a_first_substitute_is_drawn_at_random_and_more_often_a_roomy_one() {
        let mut env = env(3, &["large", "small"]);
        shrink_to_a_quarter(&mut env, "small");
        // Only active nodes are on the ring. These are on new disks that their records do not show yet, so both are substitutes.
        for (_, node) in env.nodes.iter_mut() {
            (node.record.state, node.record.disk) = (StorageState::Lost, DiskId(0));
        }
        let small = (0..800).filter(|_| env.candidates()[0].seat.node == "small").count();
        assert!((60..140).contains(&small), "one draw in eight is expected, and it won {small} of 800");
    }

    /// Three racks must repeat, and the order of the nodes' crowding tempts it to repeat them too soon.
    #[test]
    fn a_rack_is_used_again_only_where_no_write_set_would_have_it_twice() {
        let names = ["a1", "a2", "b1", "b2", "c1", "c2", "d1", "e1"];
        let mut env = env(7, &names);
        (0..).zip(names).for_each(|(rank, name)| env.nodes.get_mut(name).unwrap().seats = 2 * rank);
        let seats = env.choose_seats().unwrap().into_iter().flatten().map(|seat| seat.node);
        assert_eq!(Vec::from_iter(seats), ["a1", "b1", "c1", "d1", "a2", "b2", "c2"]);
    }

    #[test]
    fn the_last_seats_avoid_the_racks_of_the_first_because_write_sets_wrap_around() {
        let names = ["a1", "a2", "b1", "c1", "d1", "e1"];
        let mut env = env(5, &names);
        (0..).zip(names).for_each(|(rank, name)| env.nodes.get_mut(name).unwrap().seats = 2 * rank);
        let seats = env.choose_seats().unwrap().into_iter().flatten().map(|seat| seat.node);
        assert_eq!(Vec::from_iter(seats), ["a1", "b1", "c1", "d1", "e1"]);
    }
}
