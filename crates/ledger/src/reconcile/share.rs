//! Which entries of a closed generation a node should have and does not.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::{ClosedGeneration, EntryId, Holder, LedgerId, Replication, SeatSet};

/// Missing entries that all have the same write set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub ledger: LedgerId,
    pub entries: Range<EntryId>,
}

impl ClosedGeneration {
    /// The seats that this disk has, or is the repair target of.
    pub fn share_of(&self, holder: &Holder) -> SeatSet {
        let held = (0..self.seats.len()).filter(|&seat| self.seats[seat].as_ref() == Some(holder));
        let awaited = self.repairs.iter().filter(|repair| repair.target == *holder).map(|repair| repair.seat);
        held.chain(awaited).collect()
    }

    /// Everyone who should have this entry.
    pub fn holders_of(
        &self,
        replication: Replication,
        ledger: LedgerId,
        entry: EntryId,
    ) -> impl Iterator<Item = &Holder> {
        let write_set = replication.for_seats(self.seats.len()).write_set(ledger, entry);
        write_set.iter().filter_map(|seat| self.seats[seat].as_ref()).chain(&self.extra_holders)
    }
}

/// What belongs to the seats in `share` and is not among the sorted ranges that are `held`.
pub fn gaps<'a>(
    closed: &'a ClosedGeneration,
    replication: Replication,
    share: SeatSet,
    held: &'a BTreeMap<LedgerId, Vec<Range<EntryId>>>,
) -> impl Iterator<Item = Gap> + 'a {
    let replication = replication.for_seats(closed.seats.len());
    let is_striped = replication.seats() > replication.write_quorum();
    let stripe = if is_striped { Replication::STRIPE_ENTRIES } else { EntryId::MAX };
    let of_ledger = move |ledger: LedgerId, end: EntryId| {
        let held = held.get(&ledger).map_or(&[][..], Vec::as_slice);
        let starts = [0].into_iter().chain(held.iter().map(|range| range.end));
        let ends = held.iter().map(move |range| range.start.min(end)).chain([end]);
        let pieces = starts.zip(ends).flat_map(move |(start, end)| {
            (start / stripe..end.div_ceil(stripe))
                .map(move |nth| start.max(nth * stripe)..end.min((nth + 1) * stripe))
        });
        pieces.filter(|entries| !entries.is_empty()).map(move |entries| Gap { ledger, entries })
    };
    let all = closed.ledgers.iter().flat_map(move |(&ledger, extent)| of_ledger(ledger, extent.entries));
    all.filter(move |gap| !replication.write_set(gap.ledger, gap.entries.start).and(share).is_empty())
}
