//! Which node a closed generation's seat moves to.
//!
//! It goes where its write sets reach over the most racks. If only an absent rack would do that, repair waits
//! [much longer](super::Roster::new) than for a node: a rack usually returns, and all that it held would have to be
//! copied twice. And a node gives only its [spare room](crate::Presence) to any seat that was not its own before.

use std::cmp::Reverse;

use probe::Bug;
use rand::RngExt;
use rand::seq::IndexedRandom;
use smallvec::SmallVec;

use super::Roster;
use crate::racks::{Rack, Spread};
use crate::{ClosedGeneration, Holder, Presence, Repair, Replication, SeatSet};

/// A closed generation as it will be once its repairs are done, among the nodes that could take its seats.
pub struct Outlook<'a> {
    closed: &'a ClosedGeneration,
    roster: &'a Roster,
    replication: Replication,
    racks: SmallVec<[Option<Rack<'a>>; 8]>,
}

/// A node that could take a seat. The greater its merit, the better.
struct Choice {
    repair: Repair,
    merit: (Spread, Reverse<usize>),
    free_bytes: u64,
}

impl<'a> Outlook<'a> {
    /// `replication` is the cluster's.
    pub fn new(closed: &'a ClosedGeneration, roster: &'a Roster, replication: Replication) -> Self {
        let rack_at = |seat| {
            let holder = target_of(closed, seat).or(closed.seats[seat].as_ref())?;
            Some(roster.rack(&holder.node))
        };
        let racks = (0..closed.seats.len()).map(rack_at).collect();
        Self { closed, roster, replication: replication.for_seats(closed.seats.len()), racks }
    }

    /// A target for a seat that is empty, or whose holder is leaving.
    pub(super) fn refill(&self, seat: usize, rng: &mut impl RngExt) -> Option<Repair> {
        let repair = draw(self.choices(seat).collect(), rng)?;
        (!self.awaits_better(&repair)).then_some(repair)
    }

    /// Whether [`Self::refill`] could draw this repair.
    pub(super) fn is_among_best(&self, repair: &Repair) -> bool {
        let choices = Vec::from_iter(self.choices(repair.seat));
        let best = choices.iter().map(|choice| choice.merit).max();
        choices.iter().any(|choice| choice.repair == *repair && Some(choice.merit) == best)
            && !self.awaits_better(repair)
    }

    /// The move of one seat that would spread the generation best, if any spreads it further.
    pub(super) fn respread(&self, rng: &mut impl RngExt) -> Option<Repair> {
        if !self.roster.racks().could_spread(self.replication, &self.racks) || probe::planted(Bug::NoRespread)
        {
            return None;
        }
        let spread = Spread::of(self.replication, &self.racks);
        let choices = (0..self.racks.len()).flat_map(|seat| self.choices(seat));
        let helps = |it: &Choice| it.merit.0 > spread && self.roster.rack(&it.repair.target.node).is_some();
        draw(choices.filter(helps).collect(), rng)
    }

    /// For a draining holder's seat that no node can take: the move of another seat, whose holder could then take it.
    pub(super) fn make_way(&self, rng: &mut impl RngExt) -> Option<Repair> {
        self.stuck_seats().next()?;
        let choices = (0..self.racks.len()).flat_map(|seat| self.choices(seat));
        draw(choices.filter(|choice| self.makes_way(&choice.repair)).collect(), rng)
    }

    /// Whether a draining holder has a seat that no node can take, not even once another seat has made way.
    pub fn stops_a_drain(&self) -> bool {
        let mut choices = (0..self.racks.len()).flat_map(|seat| self.choices(seat));
        self.stuck_seats().next().is_some() && !choices.any(|choice| self.makes_way(&choice.repair))
    }

    /// The draining holder must still run, since until it is replaced it may have the only copy outside some rack.
    fn stuck_seats(&self) -> impl Iterator<Item = usize> {
        let is_draining = |holder: &Holder| self.roster.is_leaving(holder) && self.roster.is_readable(holder);
        (0..self.racks.len()).filter(move |&seat| {
            self.closed.seats[seat].as_ref().is_some_and(is_draining) && self.choices(seat).next().is_none()
        })
    }

    fn makes_way(&self, repair: &Repair) -> bool {
        let Some(holder) = &self.closed.seats[repair.seat] else { return false };
        self.stuck_seats().any(|stuck| {
            let mut moved = self.closed.clone();
            moved.repairs.clear();
            moved.seats[repair.seat] = Some(repair.target.clone());
            let then = Outlook::new(&moved, self.roster, self.replication);
            then.choices(stuck).any(|choice| choice.repair.target == *holder)
        })
    }

    /// Whether a repair that is under way is still the right one. `is_needed` says that its seat has no lasting holder.
    pub(super) fn is_worthwhile(&self, repair: &Repair, is_needed: bool) -> bool {
        let can_go_on = |(target, presence): (Holder, Presence)| {
            target == repair.target && self.has_room(repair, presence)
        };
        if !self.roster.targets().any(can_go_on) {
            return false;
        }
        let spread = self.spread_with(repair.seat, &repair.target.node);
        match &self.closed.seats[repair.seat] {
            Some(holder) if !is_needed => {
                spread > self.spread_with(repair.seat, &holder.node) || self.makes_way(repair)
            }
            _ => self.choices(repair.seat).all(|other| other.merit.0 <= spread),
        }
    }

    /// Whether the move could bring all of some entry's copies into one rack.
    pub(super) fn crowds(&self, repair: &Repair) -> bool {
        let extras = self.closed.extra_holders.iter().filter(|extra| extra.node != repair.target.node);
        let extras = extras.map(|extra| self.roster.rack(&extra.node));
        let rack = self.roster.rack(&repair.target.node);
        let admits = |set: SeatSet| {
            let others = set.iter().filter(|&seat| seat != repair.seat).filter_map(|seat| self.racks[seat]);
            self.roster.racks().admits(self.replication, rack, others.chain(extras.clone()))
        };
        !self.replication.write_sets().filter(|set| set.contains(repair.seat)).all(admits)
    }

    fn has_room(&self, repair: &Repair, presence: Presence) -> bool {
        presence.has_spare_room()
            || (!self.closed.takes_spare_room(repair)
                && (presence.free_bytes > 0 || self.is_last_resort(repair)))
    }

    /// A full node still takes back a seat that it had on its last disk, if no other node has room for that.
    fn is_last_resort(&self, Repair { seat, target }: &Repair) -> bool {
        let could_take = |(other, presence): (Holder, Presence)| {
            presence.has_spare_room() && !self.has_other_seat(*seat, &other.node)
        };
        self.closed.seats[*seat].as_ref().is_some_and(|holder| holder.disk != target.disk)
            && !self.roster.targets().any(could_take)
    }

    fn spread_with(&self, seat: usize, node: &str) -> Spread {
        Spread::with(self.replication, &self.racks, seat, self.roster.rack(node))
    }

    fn awaits_better(&self, repair: &Repair) -> bool {
        let spread = self.spread_with(repair.seat, &repair.target.node);
        let is_better = |node: &str| {
            !self.has_other_seat(repair.seat, node) && self.spread_with(repair.seat, node) > spread
        };
        self.roster.racks().limit(self.replication).is_some()
            && self.roster.awaited().any(|node| self.roster.rack(node).is_some() && is_better(node))
    }

    /// The running nodes that have no other seat here, and room for this one.
    fn choices(&self, seat: usize) -> impl Iterator<Item = Choice> {
        let may_merge = self.may_go_to_an_extra_holder(seat);
        let racks = self.roster.racks();
        // Under a limit, the last copy outside some rack is never given up.
        let least_min = match racks.limit(self.replication) {
            Some(_) => Spread::of(self.replication, &self.racks).least.min(2),
            None => 0,
        };
        self.roster.targets().filter_map(move |(target, presence)| {
            let merit = (self.spread_with(seat, &target.node), Reverse(self.clashes(seat, &target.node)));
            // A node without a rack gets no new seat. But no other may be fit for one that it had on its last disk.
            let was_its_own = self.closed.seats[seat].as_ref().is_some_and(|it| it.node == target.node);
            let is_fit = !self.has_other_seat(seat, &target.node)
                && (may_merge || !self.closed.has_extra_holder(&target.node))
                && (was_its_own || racks.admits(self.replication, self.roster.rack(&target.node), []))
                && merit.0.least >= least_min;
            let repair = Repair { seat, target };
            (is_fit && self.has_room(&repair, presence)).then_some(Choice {
                repair,
                merit,
                free_bytes: presence.free_bytes,
            })
        })
    }

    fn has_other_seat(&self, seat: usize, node: &str) -> bool {
        let others = (0..self.racks.len()).filter(|&other| other != seat);
        let taken =
            others.flat_map(|other| [self.closed.seats[other].as_ref(), target_of(self.closed, other)]);
        taken.flatten().any(|holder| holder.node == node)
    }

    /// How many seats that share a write set with this one are in the node's rack.
    fn clashes(&self, seat: usize, node: &str) -> usize {
        let Some(rack) = self.roster.rack(node) else { return 0 };
        let write_sets = self.replication.write_sets().filter(|set| set.contains(seat));
        let neighbours = write_sets.fold(SeatSet::EMPTY, SeatSet::or);
        neighbours.iter().filter(|&other| other != seat && self.racks[other] == Some(Some(rack))).count()
    }

    /// Whether the seat may move to a node that is already an extra holder. The two may have two of a recovered entry's
    /// Qa copies, which the move would turn into one. If the holder is lost already, the move would hide that a copy is
    /// missing, and its node would call itself caught up. So the other seats must have vouched for enough copies, as far
    /// as any are left to vouch.
    fn may_go_to_an_extra_holder(&self, seat: usize) -> bool {
        let Self { closed, roster, replication, .. } = self;
        let is_left =
            |seat: &usize| closed.seats[*seat].as_ref().is_some_and(|holder| !roster.is_lost(holder));
        let is_covered = |set: SeatSet| {
            let others = set.without(SeatSet::from_iter([seat]));
            let needed = replication.ack_quorum() - 1;
            let needed =
                if is_left(&seat) { needed } else { needed.min(others.iter().filter(is_left).count()) };
            others.and(closed.vouched).len() >= needed
        };
        closed.seats[seat].is_none()
            || replication.write_sets().filter(|set| set.contains(seat)).all(is_covered)
    }
}

impl ClosedGeneration {
    /// Whether the target may give the seat only its spare room, because it did not have that seat on its last disk.
    pub fn takes_spare_room(&self, repair: &Repair) -> bool {
        self.seats[repair.seat].as_ref().is_none_or(|holder| holder.node != repair.target.node)
    }
}

fn target_of(closed: &ClosedGeneration, seat: usize) -> Option<&Holder> {
    closed.repairs.iter().find(|repair| repair.seat == seat).map(|repair| &repair.target)
}

/// One of the best, at random and by free space, which spreads a lost node's generations over all the survivors.
fn draw(mut choices: Vec<Choice>, rng: &mut impl RngExt) -> Option<Repair> {
    let best = choices.iter().map(|choice| choice.merit).max()?;
    choices.retain(|choice| choice.merit == best);
    Some(choices.choose_weighted(rng, |choice| choice.free_bytes.max(1) as f64).ok()?.repair.clone())
}
