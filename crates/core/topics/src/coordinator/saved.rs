//! A coordinator's durable state. It changes only by records, so a successor that applies them has the same.

use super::Coordinator;
use super::block::Block;
use crate::api::transactions::Ending;
use crate::stored::CoordinatorRecord;

impl Coordinator {
    pub(super) fn change(&mut self, record: CoordinatorRecord) {
        self.apply(&record).expect("a coordinator changes only what it has");
        self.unwritten.push(record);
    }

    /// The changes since the last call, which must go into the next commit.
    pub fn take_changes(&mut self) -> impl Iterator<Item = CoordinatorRecord> {
        self.unwritten.drain(..)
    }

    /// All that is durable, for a snapshot.
    pub fn save(&self) -> impl Iterator<Item = CoordinatorRecord> {
        let remainder = CoordinatorRecord::Remainder(self.unsettled.save(), self.reserved_end);
        self.blocks.values().flat_map(Block::save).chain([remainder])
    }

    /// `None` if the record contradicts those before it.
    pub fn apply(&mut self, record: &CoordinatorRecord) -> Option<()> {
        match record {
            CoordinatorRecord::Reserved { numbers, subject, timeout_seconds } => {
                self.reserved_end = self.reserved_end.max(numbers.end);
                self.blocks
                    .insert(numbers.start, Block::new(numbers.clone(), subject.clone(), *timeout_seconds));
            }
            &CoordinatorRecord::Ended(number, ending) => {
                let only = number..number.checked_add(1)?;
                self.blocks.range_mut(..=number).next_back()?.1.those_with(ending).insert(&only);
                if ending == Ending::Commit {
                    self.unsettled.insert(&only);
                }
            }
            &CoordinatorRecord::Settled(number) => self.unsettled.remove(number),
            CoordinatorRecord::Inherited(first, until) => {
                self.blocks.get_mut(first)?.stage = super::block::Stage::Inherited(Some(*until))
            }
            CoordinatorRecord::Retired(first, since) => {
                let block = self.blocks.get_mut(first)?;
                block.retire(*since);
                let purpose = (block.subject.clone(), block.timeout_seconds);
                if self.in_use.get(&purpose) == Some(first) {
                    self.in_use.remove(&purpose);
                }
            }
            CoordinatorRecord::Forgotten(first) => drop(self.blocks.remove(first)?),
            CoordinatorRecord::Endings(first, ending, numbers) => {
                self.blocks.get_mut(first)?.those_with(*ending).load(numbers)
            }
            CoordinatorRecord::Remainder(unsettled, reserved_end) => {
                self.unsettled.load(unsettled);
                self.reserved_end = *reserved_end;
            }
        }
        Some(())
    }
}
