//! Giving a generation's seats to the nodes that have its entries now. Repair may have moved them since any contents
//! were written.

use std::collections::{BTreeMap, BTreeSet};

use probe::Bug;

use super::Holdings;
use crate::reconcile::gaps;
use crate::{
    ClosedGeneration, Extent, Holder, Incarnation, LedgerId, NodeName, OpenGeneration, Ranges, Replication,
    Seat, SeatSet, WallTime,
};

/// Seats the fullest copies, and makes the others extra holders. Returns whether every entry has some holder.
pub fn reseat_closed(closed: &mut ClosedGeneration, held: &Holdings, replication: Replication) -> bool {
    if !probe::planted(Bug::BelieveListedHolders) {
        closed.seats = fullest(closed, held, replication);
        let lacks = |seat: usize| {
            let own = held.iter().find(|(holder, _)| closed.seats[seat].as_ref() == Some(holder));
            own.is_none_or(|(_, holding)| missing(closed, seat, &holding.entries, replication) > 0)
        };
        // A node that has changed seats may have more of its old one than its successor.
        let may_have_other_shares =
            closed.seats.len() > replication.write_quorum() && (0..closed.seats.len()).any(lacks);
        let is_extra = |holder: &&Holder| {
            may_have_other_shares || !closed.seats.iter().flatten().any(|seated| seated == *holder)
        };
        closed.extra_holders = held.iter().map(|(holder, _)| holder).filter(is_extra).cloned().collect();
    }
    let all = union(held.iter().map(|(_, holding)| &holding.entries));
    // Newer contents stand for its own, which an earlier rebuild may have trimmed.
    gaps(closed, replication, (0..closed.seats.len()).collect(), &all)
        .all(|gap| gap.ledger == LedgerId::CONTENTS)
}

/// Seats other nodes if they have more of the generation than its own, because the lost store had closed it. Returns
/// whether a recovery that asks only the seats finds all that one which asked every node would.
pub fn reseat_open(open: &mut OpenGeneration, held: &Holdings, replication: Replication) -> bool {
    let is_seated = |open: &OpenGeneration, holder: &Holder| {
        open.seats.iter().flatten().any(|seat| seat.holder() == *holder)
    };
    if held.iter().all(|(holder, _)| is_seated(open, holder)) || probe::planted(Bug::AskOnlySeats) {
        return true;
    }
    let ends = unbroken(held.iter().map(|(_, holding)| &holding.entries));
    let has_all = |open: &OpenGeneration| {
        unbroken(
            held.iter().filter(|(holder, _)| is_seated(open, holder)).map(|(_, holding)| &holding.entries),
        ) == ends
    };
    let Some(as_closed) = open.close(ends.clone(), Vec::new(), WallTime(0)) else { return true };
    // No run has this incarnation, so none of them is sure of what it lacks.
    let seat = |Holder { node, disk }| Seat { node, disk, incarnation: Incarnation::default() };
    let seats = fullest(&as_closed, held, replication).into_iter().map(|holder| holder.map(seat)).collect();
    let reseated = OpenGeneration { seats, ..open.clone() };
    if has_all(&reseated) || !has_all(open) {
        *open = reseated;
    }
    has_all(open)
}

/// Marks the nodes that have only a part of a seat whose `listed` holder is `gone`. A recovery then counts them as it would have
/// counted that one, and so notices if a further disk goes bad.
pub(super) fn mark_substitutes(
    open: &mut OpenGeneration,
    listed: &[Option<Seat>],
    gone: &BTreeSet<NodeName>,
    held: &Holdings,
    replication: Replication,
) {
    let ends = unbroken(held.iter().map(|(_, holding)| &holding.entries));
    let Some(as_closed) = open.close(ends, Vec::new(), WallTime(0)) else { return };
    let mut substituted = BTreeMap::new();
    for (index, (seat, listed)) in open.seats.iter().zip(listed).enumerate() {
        let (Some(seat), Some(listed)) = (seat, listed) else { continue };
        let is_unseated = as_closed.holders().all(|holder| *holder != listed.holder());
        let own = held.iter().find(|(holder, _)| *holder == seat.holder());
        let is_partial = own.is_none_or(|(_, own)| missing(&as_closed, index, &own.entries, replication) > 0);
        if gone.contains(&listed.node) && is_unseated && is_partial {
            substituted.insert(index, &listed.node);
        }
    }
    let is_striped = open.seats.len() > replication.write_quorum();
    for (&index, &node) in &substituted {
        // The gone node's next disk may have another seat of the same entries. It bears the mark, so that one node never
        // counts as two bad ones.
        let own_seat =
            open.seats.iter().position(|seat| seat.as_ref().is_some_and(|seat| seat.node == *node));
        let marked = own_seat.filter(|seat| !is_striped && !substituted.contains_key(seat)).unwrap_or(index);
        if let Some(seat) = &mut open.seats[marked] {
            seat.incarnation = Incarnation::SUBSTITUTE;
        }
    }
}

/// Each seat goes to the node that lacks least of it, and stays with its listed holder if no other has anything.
fn fullest(closed: &ClosedGeneration, held: &Holdings, replication: Replication) -> Vec<Option<Holder>> {
    let mut offers = Vec::new();
    for (seat, listed) in closed.seats.iter().enumerate() {
        let share = missing(closed, seat, &Ranges::new(), replication);
        for (holder, holding) in held {
            let (lacking, is_listed) =
                (missing(closed, seat, &holding.entries, replication), listed.as_ref() == Some(holder));
            if lacking < share || is_listed {
                offers.push(((share == 0, lacking, !is_listed), seat, holder));
            }
        }
    }
    offers.sort_by_key(|(rank, ..)| *rank);
    let listed = closed.seats.iter().enumerate().filter_map(|(seat, holder)| Some((seat, holder.as_ref()?)));
    let mut seats: Vec<Option<Holder>> = vec![None; closed.seats.len()];
    for (seat, holder) in offers.into_iter().map(|(_, seat, holder)| (seat, holder)).chain(listed) {
        if seats[seat].is_none() && seats.iter().flatten().all(|seated| seated.node != holder.node) {
            seats[seat] = Some(holder.clone());
        }
    }
    seats
}

fn missing(closed: &ClosedGeneration, seat: usize, held: &Ranges, replication: Replication) -> u64 {
    gaps(closed, replication, SeatSet::from_iter([seat]), held)
        .map(|gap| gap.entries.end - gap.entries.start)
        .sum()
}

/// How far each ledger goes before the first entry that none of these has. Bytes are not counted.
fn unbroken<'a>(held: impl Iterator<Item = &'a Ranges>) -> BTreeMap<LedgerId, Extent> {
    let mut ends = BTreeMap::new();
    for (ledger, ranges) in union(held) {
        if let Some(first) = ranges.first().filter(|first| first.start == 0) {
            ends.insert(ledger, Extent { entries: first.end, bytes: 0 });
        }
    }
    ends
}

fn union<'a>(held: impl Iterator<Item = &'a Ranges>) -> Ranges {
    let mut all = Ranges::new();
    for (&ledger, ranges) in held.flatten() {
        all.entry(ledger).or_default().extend_from_slice(ranges);
    }
    for ranges in all.values_mut() {
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches {
                kept.end = kept.end.max(next.end);
            }
            touches
        });
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rebuild::Holding;
    use crate::{DiskId, Key};

    /// The nodes that are marked, when `seated` have taken the seats of a, b and c on new disks, and only b has everything.
    fn marked(seated: [&str; 3], gone: &[&str]) -> Vec<String> {
        let seat =
            |node: &str, disk| Seat { node: node.into(), disk: DiskId(disk), incarnation: Incarnation(1) };
        let listed = ["a", "b", "c"].map(|node| Some(seat(node, 1)));
        let seats = seated.map(|node| seat(node, if gone.contains(&node) { 2 } else { 1 }));
        let holding = |seat: &Seat| {
            let entries =
                [(LedgerId(1), Vec::from_iter(Some(0..if seat.node == "b" { 5 } else { 2 })))].into();
            (seat.holder(), Holding { entries, ..Holding::default() })
        };
        let held = seats.iter().map(holding).collect();
        let Key { generation: id, tenure, .. } = Key::default();
        let mut open =
            OpenGeneration { id, tenure, seats: seats.map(Some).into(), format: Default::default() };
        let gone = gone.iter().map(|&node| node.into()).collect();
        mark_substitutes(&mut open, &listed, &gone, &held, Replication::default());
        let marked = open.seats.iter().flatten().filter(|seat| seat.incarnation == Incarnation::SUBSTITUTE);
        marked.map(|seat| seat.node.to_string()).collect()
    }

    #[test]
    fn each_gone_node_counts_as_one_bad_disk_wherever_its_next_disk_sits() {
        assert_eq!(marked(["d", "b", "c"], &["a"]), ["d"]);
        assert_eq!(marked(["d", "b", "a"], &["a"]), ["a"]);
        assert_eq!(marked(["d", "b", "a"], &["a", "c"]), ["d", "a"]);
    }
}
