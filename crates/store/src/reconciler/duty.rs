//! What a node knows of one generation, and so what it has to do next.

use ledger::{ClosedGeneration, Holder, SeatSet, Time, Versioned};

#[derive(Debug, Default)]
pub(super) struct Duty {
    /// As last read, if it names this node.
    pub record: Option<Versioned<ClosedGeneration>>,
    pub is_stale: bool,
    pub is_asking: bool,
    /// The last read showed that the drop rule holds.
    pub may_drop: bool,
    /// It cannot finish the repair that it is the target of.
    pub resigns: bool,

    pub work: Option<Work>,
    pub surveyed: Option<Surveyed>,
    /// Damage was met after the survey under way began.
    pub is_doubted: bool,
    pub wants_scrub: bool,
    /// How many ledgers the record had when space was last reclaimed.
    pub ledgers_kept: Option<usize>,
    /// Pulls in a row that left entries missing.
    pub failures: u32,
    pub retry_at: Time,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Surveyed {
    pub share: SeatSet,
    pub is_complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Work {
    Survey,
    Scrub,
    Pull,
    Reclaim,
    Drop,
}

impl Duty {
    pub fn closed(&self) -> Option<&ClosedGeneration> {
        self.record.as_ref().map(|record| &record.value)
    }

    pub fn doubt(&mut self) {
        (self.surveyed, self.is_doubted) = (None, true);
    }

    /// The seats of which every entry is here, synced. Ledgers are only ever taken out of a record, so this
    /// stays true of every later revision.
    pub fn complete_seats(&self) -> SeatSet {
        self.surveyed
            .filter(|surveyed| surveyed.is_complete)
            .map_or(SeatSet::EMPTY, |surveyed| surveyed.share)
    }

    pub fn is_complete(&self, me: &Holder) -> bool {
        self.closed().is_none_or(|closed| closed.share_of(me).without(self.complete_seats()).is_empty())
    }

    pub fn next_work(&self, me: &Holder) -> Option<Work> {
        let Some(closed) = self.closed() else { return self.may_drop.then_some(Work::Drop) };
        let surveyed = self.surveyed.filter(|surveyed| surveyed.share == closed.share_of(me));
        let is_target = closed.repairs.iter().any(|repair| repair.target == *me);
        match surveyed {
            _ if self.wants_scrub => Some(Work::Scrub),
            // What is left from an earlier time as a holder has gone unchecked, and must not release anyone.
            None if is_target && self.ledgers_kept.is_none() => Some(Work::Scrub),
            None => Some(Work::Survey),
            Some(_) if self.ledgers_kept != Some(closed.ledgers.len()) => Some(Work::Reclaim),
            Some(Surveyed { is_complete: false, .. }) => Some(Work::Pull),
            Some(Surveyed { is_complete: true, .. }) => None,
        }
    }

    /// Nothing is known or under way, so there is nothing to remember.
    pub fn is_void(&self) -> bool {
        self.record.is_none() && self.work.is_none() && !(self.is_stale || self.is_asking || self.may_drop)
    }
}
