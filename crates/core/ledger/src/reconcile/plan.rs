//! The five edits that repair makes to a closed generation's record. `None` stands for no change.
//!
//! Only [`settle`] takes a holder out of the record, and only once its replacement has every entry on disk.

use probe::Bug;
use rand::RngExt;

use super::{Outlook, Roster};
use crate::{ClosedGeneration, Holder, Repair, Replication, Revision, SeatSet};

/// If `me` is the planner: gives a target to each seat that needs one, and calls off every repair that is no longer
/// worth its while. A generation that lacks nothing has one seat moved at a time, until it is as well spread as can be.
pub fn plan(
    closed: &ClosedGeneration,
    me: &str,
    roster: &Roster,
    replication: Replication,
    rng: &mut impl RngExt,
) -> Option<ClosedGeneration> {
    let needs_repair =
        |&seat: &usize| closed.seats[seat].as_ref().is_none_or(|holder| roster.is_leaving(holder));
    let needy: SeatSet = (0..closed.seats.len()).filter(needs_repair).collect();
    let is_well =
        needy.is_empty() && closed.repairs.is_empty() && !roster.is_badly_spread(closed, replication);
    if is_well || closed.is_draft() || roster.planner_of(closed)?.node != me {
        return None;
    }
    let mut planned = closed.clone();
    let outlook = Outlook::new(closed, roster, replication);
    planned.repairs.retain(|repair| outlook.is_worthwhile(repair, needy.contains(repair.seat)));
    if planned.repairs.len() < closed.repairs.len() {
        probe::reached("reconcile: a repair was called off");
    }
    for seat in needy.iter() {
        if planned.repairs.iter().all(|repair| repair.seat != seat) {
            let repair = Outlook::new(&planned, roster, replication).refill(seat, rng);
            planned.repairs.extend(repair);
        }
    }
    if needy.is_empty() && planned.repairs.is_empty() {
        let repair = Outlook::new(&planned, roster, replication).respread(rng);
        planned
            .repairs
            .extend(repair.inspect(|_| probe::reached("reconcile: a seat is to move to another rack")));
    } else if planned.repairs.is_empty() {
        let repair = Outlook::new(&planned, roster, replication).make_way(rng);
        planned.repairs.extend(repair);
    }
    (planned != *closed).then_some(planned)
}

/// Gives a repair that is under way to another target, if the planner could as well have drawn that one.
pub fn reassign(
    closed: &ClosedGeneration,
    repair: &Repair,
    roster: &Roster,
    replication: Replication,
) -> Option<ClosedGeneration> {
    let place = closed.repairs.iter().position(|old| old.seat == repair.seat && old != repair)?;
    let is_needed = closed.seats[repair.seat].as_ref().is_none_or(|holder| roster.is_leaving(holder));
    (is_needed && Outlook::new(closed, roster, replication).is_among_best(repair)).then(|| {
        let mut reassigned = closed.clone();
        reassigned.repairs[place] = repair.clone();
        reassigned
    })
}

/// Records that `me` holds every entry of the seats in `complete`, synced. A seat under repair becomes its
/// own; and once every seat is vouched for, the extra holders are released. `closed` is at `revision`. For a draft it only
/// vouches.
pub fn settle(
    closed: &ClosedGeneration,
    revision: Revision,
    me: &Holder,
    complete: SeatSet,
    roster: &Roster,
    replication: Replication,
) -> Option<ClosedGeneration> {
    if closed.is_draft() {
        let share = closed.share_of(me);
        let vouched =
            closed.vouched.or(if probe::planted(Bug::VouchUnread) { share } else { share.and(complete) });
        return (vouched != closed.vouched).then(|| ClosedGeneration { vouched, ..closed.clone() });
    }
    if closed.repairs.is_empty() && closed.extra_holders.is_empty() {
        return None;
    }
    let complete = if probe::planted(Bug::MoveSeatEarly) { closed.share_of(me) } else { complete };
    let mut settled = closed.clone();
    for done in
        settled.repairs.extract_if(.., |repair| repair.target == *me && complete.contains(repair.seat))
    {
        let crowds = Outlook::new(closed, roster, replication).crowds(&done);
        let former = settled.seats[done.seat].replace(done.target);
        // Moving a seat onto an extra holder turns two copies into one. That relies on the other seats having
        // vouched, which may be stale if the store was restored from a backup. So the former holder is not
        // released, and offers its copy again. The same goes for one whose copy may be the last outside some rack.
        let is_kept = closed.has_extra_holder(&me.node) || crowds;
        settled.released.extend(former.filter(|_| !is_kept).map(|former| (former.node, revision)));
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

/// Gives back the repairs that `me` cannot finish, for the planner to offer again. From a draft it releases
/// itself, and the owner then calls the merge off.
pub fn resign(closed: &ClosedGeneration, me: &Holder) -> Option<ClosedGeneration> {
    let mut resigned = closed.clone();
    resigned.repairs.retain(|repair| repair.target != *me);
    resigned.released.extend(closed.is_draft().then(|| (me.node.clone(), Revision::ABSENT)));
    (resigned != *closed).then_some(resigned)
}
