//! Which entries of a closed generation a node should have and does not.

use std::ops::Range;

use crate::{ClosedGeneration, EntryId, Holder, LedgerId, Ranges, Replication, SeatSet};

/// Missing entries that all have the same write set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The ledger that they belong to.
    pub ledger: LedgerId,
    /// Never empty.
    pub entries: Range<EntryId>,
}

impl ClosedGeneration {
    /// The seats that this disk has, or is the repair target of.
    pub fn share_of(&self, holder: &Holder) -> SeatSet {
        let held = (0..self.seats.len()).filter(|&seat| self.seats[seat].as_ref() == Some(holder));
        let awaited = self.repairs.iter().filter(|repair| repair.target == *holder).map(|repair| repair.seat);
        held.chain(awaited).collect()
    }

    /// Its entries that are neither `held` nor given up.
    pub fn lacking<'a>(&'a self, held: &'a Ranges) -> impl Iterator<Item = Gap> + 'a {
        let whole = self.ledgers.iter().map(|(ledger, extent)| Gap { ledger, entries: 0..extent.entries });
        whole.flat_map(|gap| gap.without(held)).flat_map(|gap| gap.without(&self.lost))
    }

    /// Everyone who should have this entry.
    pub fn holders_of(
        &self,
        replication: Replication,
        ledger: LedgerId,
        entry: EntryId,
    ) -> impl Iterator<Item = &Holder> {
        replication.holders_of(&self.seats, ledger, entry).chain(&self.extra_holders)
    }
}

impl Replication {
    /// Those of a closed generation's `seats` that are in this entry's write set.
    pub(crate) fn holders_of(
        self,
        seats: &[Option<Holder>],
        ledger: LedgerId,
        entry: EntryId,
    ) -> impl Iterator<Item = &Holder> {
        self.for_seats(seats.len()).write_set(ledger, entry).iter().filter_map(|seat| seats[seat].as_ref())
    }
}

/// What belongs to the seats in `share`, and is neither `held` nor given up.
pub fn gaps<'a>(
    closed: &'a ClosedGeneration,
    replication: Replication,
    share: SeatSet,
    held: &'a Ranges,
) -> impl Iterator<Item = Gap> + 'a {
    let replication = replication.for_seats(closed.seats.len());
    let is_striped = replication.seats() > replication.write_quorum();
    let stripe = if is_striped { Replication::STRIPE_ENTRIES } else { EntryId::MAX };
    closed
        .lacking(held)
        .flat_map(move |gap| gap.cut_every(stripe))
        .filter(move |gap| !replication.write_set(gap.ledger, gap.entries.start).and(share).is_empty())
}

impl Gap {
    fn without(self, ranges: &Ranges) -> impl Iterator<Item = Self> {
        let Self { ledger, entries: Range { start, end } } = self;
        let ranges = ranges.get(&ledger).map_or(&[][..], Vec::as_slice);
        let starts = [start].into_iter().chain(ranges.iter().map(move |range| range.end.max(start)));
        let ends = ranges.iter().map(move |range| range.start.min(end)).chain([end]);
        let pieces = starts.zip(ends).filter(|(start, end)| start < end);
        pieces.map(move |(start, end)| Self { ledger, entries: start..end })
    }

    fn cut_every(self, stripe: EntryId) -> impl Iterator<Item = Self> {
        let Self { ledger, entries: Range { start, end } } = self;
        let piece = move |nth: u64| start.max(nth * stripe)..end.min((nth + 1) * stripe);
        (start / stripe..end.div_ceil(stripe)).map(move |nth| Self { ledger, entries: piece(nth) })
    }
}
