//! Which seats get an entry, and how many of them make a quorum.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{EntryId, LedgerId};

/// BookKeeper's ensemble size (E), write quorum (Qw) and ack quorum (Qa). Fixed when a cluster is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replication {
    seats: u8,
    write_quorum: u8,
    ack_quorum: u8,
}

/// The three numbers of a [`Replication`] are out of order or out of range.
#[derive(Debug, thiserror::Error)]
#[error("choose 1 <= ack quorum <= write quorum <= seats <= {}", Replication::SEATS_MAX)]
pub struct InvalidReplication;

impl Replication {
    /// As many as a [`SeatSet`] has bits.
    pub const SEATS_MAX: u8 = 16;

    /// Consecutive entries share a write set, so that a reader gets a useful run from one seat.
    /// Kept small enough that short ledgers stripe too.
    pub const STRIPE_ENTRIES: u64 = 64;

    /// Fails unless `1 <= ack_quorum <= write_quorum <= seats <= SEATS_MAX`.
    pub fn new(seats: u8, write_quorum: u8, ack_quorum: u8) -> Result<Self, InvalidReplication> {
        let ordered = [1, ack_quorum, write_quorum, seats, Self::SEATS_MAX].is_sorted();
        ordered.then_some(Self { seats, write_quorum, ack_quorum }).ok_or(InvalidReplication)
    }

    /// The rules of one generation. It has fewer than E seats, but at least Qw, if too few nodes were alive.
    pub fn for_seats(self, seats: usize) -> Self {
        assert!((self.write_quorum()..=Self::SEATS_MAX.into()).contains(&seats), "{seats} seats in {self:?}");
        Self { seats: seats as u8, ..self }
    }

    /// E: how many storage nodes a generation's entries are striped over.
    pub fn seats(self) -> usize {
        self.seats.into()
    }

    /// Qw: how many seats each entry is sent to.
    pub fn write_quorum(self) -> usize {
        self.write_quorum.into()
    }

    /// Qa: how many of those must sync an entry before it is confirmed.
    pub fn ack_quorum(self) -> usize {
        self.ack_quorum.into()
    }

    /// How many seats of a write set must be fenced so that the rest cannot make an ack quorum.
    pub fn veto_quorum(self) -> usize {
        self.write_quorum() - self.ack_quorum() + 1
    }

    /// The seats that get this entry.
    pub fn write_set(self, ledger: LedgerId, entry: EntryId) -> SeatSet {
        self.write_set_from(self.write_set_number(ledger, entry))
    }

    /// The place of this entry's among the [write sets](Self::write_sets).
    #[inline]
    pub fn write_set_number(self, ledger: LedgerId, entry: EntryId) -> usize {
        if self.seats == self.write_quorum {
            return 0;
        }
        ((u64::from(ledger.0) + entry / Self::STRIPE_ENTRIES) % u64::from(self.seats)) as usize
    }

    /// Every write set that an entry can have.
    pub fn write_sets(self) -> impl Iterator<Item = SeatSet> {
        let distinct = if self.seats == self.write_quorum { 1 } else { self.seats() };
        (0..distinct).map(move |first| self.write_set_from(first))
    }

    /// Whether a barrier that these seats took has passed. They must be an ack quorum within one write set: a
    /// recovery fences only a veto quorum of each, so Qa seats from different write sets could all have escaped it.
    pub fn passes_barrier(self, taken_by: SeatSet) -> bool {
        if probe::planted(probe::Bug::BarrierAnyTwo) {
            return taken_by.len() >= self.ack_quorum();
        }
        self.write_sets().any(|set| set.and(taken_by).len() >= self.ack_quorum())
    }

    /// Where a barrier is sent, since it has no write set of its own.
    pub fn all_seats(self) -> SeatSet {
        (0..self.seats()).collect()
    }

    fn write_set_from(self, first: usize) -> SeatSet {
        let run = ((1u32 << self.write_quorum) - 1) << first;
        SeatSet(((run | run >> self.seats) & ((1 << self.seats) - 1)) as u16)
    }
}

impl Default for Replication {
    fn default() -> Self {
        Self { seats: 3, write_quorum: 3, ack_quorum: 2 }
    }
}

/// Some of a generation's seats, by number.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SeatSet(u16);

impl SeatSet {
    /// The set with no seats.
    pub const EMPTY: Self = Self(0);

    /// Adds a seat, whose number must be below [`Replication::SEATS_MAX`].
    pub fn insert(&mut self, seat: usize) {
        self.0 |= 1 << seat;
    }

    /// Whether the seat with this number is in the set.
    pub fn contains(self, seat: usize) -> bool {
        self.0 & (1 << seat) != 0
    }

    /// How many seats it has, to compare with a quorum.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether it has no seats.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The intersection.
    pub fn and(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// The union.
    pub fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// The seats that are not also in `other`.
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// The seats' numbers, in rising order.
    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..(u16::BITS - self.0.leading_zeros()) as usize).filter(move |&seat| self.contains(seat))
    }
}

impl FromIterator<usize> for SeatSet {
    fn from_iter<I: IntoIterator<Item = usize>>(seats: I) -> Self {
        Self(seats.into_iter().fold(0, |bits, seat| bits | 1 << seat))
    }
}

impl fmt::Debug for SeatSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_sets_wrap_around_the_seats() {
        let replication = Replication::new(5, 3, 2).unwrap();
        let sets: Vec<Vec<_>> = replication.write_sets().map(|set| set.iter().collect()).collect();
        assert_eq!(sets, [[0, 1, 2], [1, 2, 3], [2, 3, 4], [0, 3, 4], [0, 1, 4]]);
    }

    #[test]
    fn a_veto_quorum_is_the_fewest_seats_that_leave_no_ack_quorum() {
        let veto_quorum = |(write, ack)| Replication::new(5, write, ack).unwrap().veto_quorum();
        assert_eq!([(1, 1), (3, 2), (3, 3), (5, 3)].map(veto_quorum), [1, 2, 1, 3]);
    }

    #[test]
    fn a_ledger_moves_to_the_next_write_set_after_each_stripe() {
        let replication = Replication::new(5, 3, 2).unwrap();
        let set = |entry| replication.write_set(LedgerId(1), entry);
        assert_eq!(set(0), set(Replication::STRIPE_ENTRIES - 1));
        assert_eq!(set(Replication::STRIPE_ENTRIES), [2, 3, 4].into_iter().collect());
    }

    #[test]
    fn quorums_out_of_order_are_refused() {
        for (seats, write, ack) in [(3, 4, 2), (3, 2, 3), (3, 3, 0), (17, 3, 2)] {
            assert!(Replication::new(seats, write, ack).is_err());
        }
    }
}
