//! What time does to a coordinator: transactions time out, blocks retire, and old endings are forgotten.
//!
//! A wrong clock can make any of these early or late. That costs an abort, or if it lasts, an answer of "unknown", and no more.

use std::time::Duration;

use budget::Budget;
use ledger::{Now, ShardId, Time, WallTime};

use super::block::Stage;
use super::{Coordinator, OPEN_BYTES, REVIEW_INTERVAL};
use crate::settings::TopicTuning;
use crate::stored::CoordinatorRecord;

/// Retired blocks may take this much, which is some millions of endings however they are mixed.
const RETIRED_BYTES_MAX: usize = 4 << 20;
/// A block that is not used retires after this part of the time for which endings are kept.
const IDLE_SHARE: u64 = 36;
/// It retires at once if its subject has less room than this, which a transaction and a new block take.
const SPARE_BYTES: usize = 2 * OPEN_BYTES;
/// Whatever the wall clock says, an owner keeps a retired block for this part of that time by its own.
const HELD_SHARE: u64 = 6;

impl Coordinator {
    /// Aborts all that is undecided from before a restore, and gives none of the original's numbers out again. Its client
    /// may have sent more than was restored, and must not be able to commit a part.
    pub fn abort_below(&mut self, number: u64, now: WallTime) {
        self.reserved_end = self.reserved_end.max(number);
        let undecided = self.blocks.range(..number).filter(|(_, block)| {
            matches!(block.stage, Stage::Inherited(_))
                && !probe::planted(probe::Bug::RestoreLeavesTransactionsOpen)
        });
        for first in undecided.map(|(&first, _)| first).collect::<Vec<_>>() {
            self.change(CoordinatorRecord::Retired(first, now));
        }
    }

    /// Gives the blocks that have been loaded their timeouts anew, unless an earlier successor has.
    pub fn take_over(&mut self, budget: &mut Budget, now: WallTime) {
        let mut changes = Vec::new();
        for (&first, block) in &mut self.blocks {
            let Stage::Inherited(until) = block.stage else { continue };
            block.charge = Some(budget.account(block.subject.as_str()).charge(block.bytes()));
            let is_hasty = probe::planted(probe::Bug::SuccessorAbortsAtOnce);
            let latest = WallTime(now.0 + if is_hasty { 0 } else { u64::from(block.timeout_seconds) * 1000 });
            if until.is_none_or(|until| until > latest) {
                changes.push(CoordinatorRecord::Inherited(first, latest));
            }
        }
        for record in changes {
            self.change(record);
        }
    }

    /// An open transaction whose time is up.
    pub fn overdue(&self, now: Time) -> Option<u64> {
        self.deadlines.first().filter(|(deadline, _)| *deadline <= now).map(|&(_, number)| number)
    }

    /// When a transaction will next be overdue, or a review is due.
    pub fn deadline(&self) -> Time {
        let review = self.reviewed_at.map_or(Time::default(), |time| time + REVIEW_INTERVAL);
        self.deadlines.first().map_or(review, |&(deadline, _)| deadline.min(review))
    }

    /// Looks over the blocks, if that is due. Returns the commits of which a participant must be reminded.
    pub fn review(&mut self, tuning: &TopicTuning, now: Now) -> Vec<(u64, ShardId)> {
        let mut reminders = Vec::new();
        if self.reviewed_at.is_some_and(|time| now.time < time + REVIEW_INTERVAL) {
            return reminders;
        }
        self.reviewed_at = Some(now.time);
        for record in self.aged_blocks(tuning.transaction_memory_seconds * 1000, now) {
            self.change(record);
        }
        for (&number, (participants, due)) in self.owed.iter_mut().filter(|(_, (_, due))| *due <= now.time) {
            *due = now.time + REVIEW_INTERVAL;
            reminders.extend(participants.iter().map(|&shard| (number, shard)));
        }
        reminders
    }

    fn aged_blocks(
        &mut self,
        memory_millis: u64,
        Now { time, wall: now, .. }: Now,
    ) -> Vec<CoordinatorRecord> {
        let (mut changes, mut retired_bytes) = (Vec::new(), 0);
        let age = |time: WallTime| now.0.saturating_sub(time.0);
        for (&first, block) in self.blocks.iter_mut().rev() {
            let is_over = match block.stage {
                Stage::Own { next, used_at } => {
                    // The subject's blocks lie at many coordinators, and the one that must refuse it may have none.
                    let is_in_the_way =
                        block.charge.as_ref().is_some_and(|it| !it.account().admits(SPARE_BYTES))
                            && !probe::planted(probe::Bug::IdleBlocksKeepMemory);
                    next == block.numbers.end || age(used_at) > memory_millis / IDLE_SHARE || is_in_the_way
                }
                Stage::Inherited(until) => until.is_some_and(|until| until <= now),
                Stage::Retired(since) => {
                    retired_bytes += block.bytes();
                    let held = time - *block.seen_retired_at.get_or_insert(time);
                    let is_old = age(since) >= memory_millis
                        && held >= Duration::from_millis(memory_millis / HELD_SHARE);
                    if is_old || retired_bytes > RETIRED_BYTES_MAX {
                        probe::reached("transactions: a block is forgotten");
                        changes.push(CoordinatorRecord::Forgotten(first));
                    }
                    false
                }
            };
            if is_over && self.open.range(block.numbers.clone()).next().is_none() {
                block.seen_retired_at = Some(time);
                changes.push(CoordinatorRecord::Retired(first, now));
            }
        }
        changes
    }
}
