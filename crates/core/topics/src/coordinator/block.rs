//! A *block* of transactions' numbers, reserved in advance so that a transaction begins without a write.

use std::ops::Range;

use budget::Charge;
use ledger::{Time, WallTime};
use smol_str::SmolStr;

use crate::api::transactions::Ending;
use crate::cursor::Acked;
use crate::stored::CoordinatorRecord;

#[derive(Debug)]
pub struct Block {
    pub numbers: Range<u64>,
    pub subject: SmolStr,
    pub timeout_seconds: u32,
    pub stage: Stage,
    /// What its subject pays. It has none while the state ledger is being loaded, or once it is retired.
    pub charge: Option<Charge>,
    /// When this owner first saw it retired.
    pub seen_retired_at: Option<Time>,
    committed: Acked,
    aborted: Acked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// This owner has reserved it, and has given out the numbers before `next`, the last of them at `used_at`.
    Own { next: u64, used_at: WallTime },
    /// An earlier owner may have given out any of its numbers. They count as open until this time, once that is set.
    Inherited(Option<WallTime>),
    /// Since this time, none of its transactions is open.
    Retired(WallTime),
}

impl Block {
    pub fn new(numbers: Range<u64>, subject: SmolStr, timeout_seconds: u32) -> Self {
        let stage = Stage::Inherited(None);
        Self {
            numbers,
            subject,
            timeout_seconds,
            stage,
            charge: None,
            seen_retired_at: None,
            committed: Acked::NONE,
            aborted: Acked::NONE,
        }
    }

    pub fn ending_of(&self, number: u64) -> Option<Ending> {
        if self.committed.contains(number) {
            Some(Ending::Commit)
        } else {
            (matches!(self.stage, Stage::Retired(_)) || self.aborted.contains(number))
                .then_some(Ending::Abort)
        }
    }

    pub fn those_with(&mut self, ending: Ending) -> &mut Acked {
        match ending {
            Ending::Commit => &mut self.committed,
            Ending::Abort => &mut self.aborted,
        }
    }

    pub fn retire(&mut self, now: WallTime) {
        self.stage = Stage::Retired(now);
        self.aborted = Acked::NONE;
        self.charge = None;
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.subject.len() + self.committed.footprint() + self.aborted.footprint()
    }

    /// All of it, for a snapshot.
    pub fn save(&self) -> impl Iterator<Item = CoordinatorRecord> {
        let Self { numbers, subject, timeout_seconds, .. } = self;
        let stage = match self.stage {
            Stage::Own { .. } | Stage::Inherited(None) => None,
            Stage::Inherited(Some(until)) => Some(CoordinatorRecord::Inherited(numbers.start, until)),
            Stage::Retired(since) => Some(CoordinatorRecord::Retired(numbers.start, since)),
        };
        [
            CoordinatorRecord::Reserved {
                numbers: numbers.clone(),
                subject: subject.clone(),
                timeout_seconds: *timeout_seconds,
            },
            CoordinatorRecord::Endings(numbers.start, Ending::Commit, self.committed.save()),
            CoordinatorRecord::Endings(numbers.start, Ending::Abort, self.aborted.save()),
        ]
        .into_iter()
        .chain(stage)
    }
}

/// Rounds a timeout up to whole seconds, and then by a quarter at most, so that a subject needs few blocks.
pub fn rounded_seconds(timeout_millis: u64) -> u32 {
    let seconds = timeout_millis.div_ceil(1000).max(1) as u32;
    seconds.next_multiple_of(1 << seconds.ilog2().saturating_sub(2))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timeout_is_never_rounded_down_nor_up_by_more_than_a_quarter() {
        assert_eq!([1, 1_000, 1_001, 7_000, 60_000].map(rounded_seconds), [1, 1, 2, 7, 64]);
        for seconds in 1..=6 * 3600 {
            assert!((seconds..=seconds + seconds / 4).contains(&rounded_seconds(u64::from(seconds) * 1000)));
        }
    }
}
