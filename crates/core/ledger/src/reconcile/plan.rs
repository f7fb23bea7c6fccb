//! The four edits that repair makes to a closed generation's record. `None` stands for no change.
//!
//! Only [`settle`] takes a holder out of the record, and only once its replacement has every entry on disk.

use probe::Bug;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Roster;
use crate::{ClosedGeneration, Holder, Repair, Replication, Revision, SeatSet};

/// If `me` is the planner: gives a target to each seat that needs one, and calls off every other repair.
pub fn plan(
    closed: &ClosedGeneration,
    me: &str,
    roster: &Roster,
    replication: Replication,
    rng: &mut impl RngExt,
) -> Option<ClosedGeneration> {
    // A node that an operator has just declared lost is still present, until its lease ends.
    let present = closed.holders().filter(|holder| roster.is_present(&holder.node));
    let planner = present.min_by_key(|holder| !roster.is_readable(holder))?;
    let needs_repair =
        |&seat: &usize| closed.seats[seat].as_ref().is_none_or(|holder| roster.is_leaving(holder));
    let needy: SeatSet = (0..closed.seats.len()).filter(needs_repair).collect();
    if planner.node != me || (needy.is_empty() && closed.repairs.is_empty()) {
        return None;
    }
    let mut planned = closed.clone();
    let can_go_on = |repair: &Repair| roster.targets().any(|(target, _)| target == repair.target);
    planned.repairs.retain(|repair| needy.contains(repair.seat) && can_go_on(repair));
    if planned.repairs.len() < closed.repairs.len() {
        probe::reached("reconcile: a repair was called off");
    }
    for seat in needy.iter() {
        if planned.repairs.iter().all(|repair| repair.seat != seat)
            && let Some(target) = choose_target(&planned, seat, roster, replication, rng)
        {
            planned.repairs.push(Repair { seat, target });
        }
    }
    (planned != *closed).then_some(planned)
}

/// A node with no other seat here, on the rack least shared with this seat's write sets. Among those the
/// choice is random, by free space, which spreads a lost node's generations over all the survivors.
fn choose_target(
    closed: &ClosedGeneration,
    seat: usize,
    roster: &Roster,
    replication: Replication,
    rng: &mut impl RngExt,
) -> Option<Holder> {
    let target_of =
        |seat| closed.repairs.iter().find(|repair| repair.seat == seat).map(|repair| &repair.target);
    let other_seats = || (0..closed.seats.len()).filter(|&other| other != seat);
    let has_other_seat = |node: &Holder| {
        let taken = other_seats().flat_map(|other| [closed.seats[other].as_ref(), target_of(other)]);
        taken.flatten().any(|holder| holder.node == node.node)
    };
    let write_sets = replication.for_seats(closed.seats.len()).write_sets();
    let neighbours = write_sets.filter(|set| set.contains(seat)).fold(SeatSet::EMPTY, SeatSet::or);
    let rack_clashes = |node: &Holder| {
        let neighbours = other_seats().filter(|&other| neighbours.contains(other));
        let holders = neighbours.filter_map(|other| target_of(other).or(closed.seats[other].as_ref()));
        holders
            .filter_map(|holder| roster.rack(&holder.node))
            .filter(|&rack| Some(rack) == roster.rack(&node.node))
            .count()
    };
    let may_merge = may_go_to_an_extra_holder(closed, seat, roster, replication);
    let is_fit = |node: &Holder| !has_other_seat(node) && (may_merge || !closed.has_extra_holder(&node.node));
    let mut targets: Vec<_> = roster.targets().filter(|(target, _)| is_fit(target)).collect();
    let fewest = targets.iter().map(|(target, _)| rack_clashes(target)).min()?;
    targets.retain(|(target, _)| rack_clashes(target) == fewest);
    Some(targets.choose_weighted(rng, |&(_, free_bytes)| free_bytes as f64).ok()?.0.clone())
}

/// Whether the seat may move to a node that is already an extra holder. The two may have two of a recovered entry's
/// Qa copies, which the move would turn into one. If the holder is lost already, the move would hide that a copy is
/// missing, and its node would call itself caught up. So the other seats must have vouched for enough copies, as far
/// as any are left to vouch.
fn may_go_to_an_extra_holder(
    closed: &ClosedGeneration,
    seat: usize,
    roster: &Roster,
    replication: Replication,
) -> bool {
    let is_left = |seat: &usize| closed.seats[*seat].as_ref().is_some_and(|holder| !roster.is_lost(holder));
    let is_covered = |set: SeatSet| {
        let others = set.without(SeatSet::from_iter([seat]));
        let needed = replication.ack_quorum() - 1;
        let needed = if is_left(&seat) { needed } else { needed.min(others.iter().filter(is_left).count()) };
        others.and(closed.vouched).len() >= needed
    };
    let write_sets = replication.for_seats(closed.seats.len()).write_sets();
    closed.seats[seat].is_none() || write_sets.filter(|set| set.contains(seat)).all(is_covered)
}

/// Records that `me` holds every entry of the seats in `complete`, synced. A seat under repair becomes its
/// own; and once every seat is vouched for, the extra holders are released. `closed` is at `revision`.
pub fn settle(
    closed: &ClosedGeneration,
    revision: Revision,
    me: &Holder,
    complete: SeatSet,
) -> Option<ClosedGeneration> {
    if closed.repairs.is_empty() && closed.extra_holders.is_empty() {
        return None;
    }
    let complete = if probe::planted(Bug::MoveSeatEarly) { closed.share_of(me) } else { complete };
    let mut settled = closed.clone();
    for done in
        settled.repairs.extract_if(.., |repair| repair.target == *me && complete.contains(repair.seat))
    {
        let former = settled.seats[done.seat].replace(done.target);
        // Moving a seat onto an extra holder turns two copies into one. That relies on the other seats having
        // vouched, which may be stale if the store was restored from a backup. So the former holder is not
        // released, and offers its copy again.
        let is_merge = closed.has_extra_holder(&me.node);
        settled.released.extend(former.filter(|_| !is_merge).map(|former| (former.node, revision)));
    }
    let mine = (0..settled.seats.len()).filter(|&seat| settled.seats[seat].as_ref() == Some(me));
    settled.vouched = settled.vouched.or(complete.and(mine.collect()));
    if settled.extra_holders.is_empty() || settled.vouched.len() == settled.seats.len() {
        settled.released.extend(settled.extra_holders.drain(..).map(|extra| (extra.node, revision)));
        settled.vouched = SeatSet::EMPTY;
    }
    (settled != *closed).then_some(settled)
}

/// Makes `me`, which has some of the generation although the record does not name it, an extra holder. Readers
/// and repair can then find its copy, and it is released once every seat has been found complete.
pub fn offer(closed: &ClosedGeneration, me: &Holder) -> ClosedGeneration {
    let mut offered = closed.clone();
    offered.extra_holders.push(me.clone());
    offered.vouched = SeatSet::EMPTY;
    offered
}

/// Gives back the repairs that `me` cannot finish, for the planner to offer again.
pub fn resign(closed: &ClosedGeneration, me: &Holder) -> Option<ClosedGeneration> {
    let mut resigned = closed.clone();
    resigned.repairs.retain(|repair| repair.target != *me);
    (resigned != *closed).then_some(resigned)
}
