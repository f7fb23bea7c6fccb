//! Looking whether the bucket still has the generations that could be uploaded again, because they are on the disks too.
//!
//! Each is read back before it leaves the disks, but a quiet shard's newest never leave. No restore point would be whole
//! while one of those lacks an object, or has a damaged one. Sizes are cheap to look at, so that is done often. Bytes must
//! be downloaded, so a large generation waits longer for its turn. The turns go by the wall clock, so that a new owner
//! goes on where the last one was.

use std::collections::VecDeque;

use super::{ArchiveTuning, Env};
use crate::archive::{ArchiveReply, ArchiveRequest};
use crate::meta::MetaId;
use crate::{ClosedGeneration, GenerationId, ShardId, Time};

/// A generation's share of a round is one period for each so many of its bytes,
const BYTES_PER_PERIOD: u64 = 8 << 10;
/// but no more than this. By default it then has two turns a day, and the rounds keep to no time of day.
const PERIODS_MAX: u64 = 29;
/// A new owner takes the turns of so many periods before its first look, which the last one may have missed.
const PERIODS_INHERITED: u64 = 3;

#[derive(Debug)]
pub(super) struct Patrol {
    look_at: Time,
    asked: Option<MetaId>,
    /// The generation whose sizes were last looked at.
    last: Option<GenerationId>,
    /// The period of the last look, counted from 1970.
    last_period: Option<u64>,
    /// The generations whose turn has come.
    due: VecDeque<GenerationId>,
    /// A generation that is to be read back, and uploaded again if need be, until that begins.
    pub in_doubt: Option<GenerationId>,
}

impl Patrol {
    pub fn new(look_at: Time) -> Self {
        Self { look_at, asked: None, last: None, last_period: None, due: VecDeque::new(), in_doubt: None }
    }

    /// Once in each period, asks about one generation's sizes, and has one read back if that is due.
    pub fn tick(
        &mut self,
        shard: ShardId,
        closed: &[ClosedGeneration],
        tuning: &ArchiveTuning,
        env: &mut Env,
    ) {
        if env.now.time < self.look_at || self.asked.is_some() {
            return;
        }
        self.look_at = env.now.time + tuning.period;
        let in_both = Vec::from_iter(closed.iter().filter(|it| it.archived.is_some() && it.is_on_disks()));
        let period = env.now.wall.0 / (tuning.period.as_millis() as u64).max(1);
        self.choose_read_back(&in_both, period, tuning.generations_on_disk as u64);
        let after_last = in_both.iter().skip_while(|record| Some(record.id) != self.last).nth(1);
        let Some(&record) = after_last.or(in_both.first()) else { return };
        self.last = Some(record.id);
        let name = record.archive_name(shard).expect("it is archived");
        // As for a new upload, only the packs' sizes are looked at.
        let as_if_new = ClosedGeneration { archived: None, ..record.clone() };
        self.asked = Some(env.ask_archive(shard, ArchiveRequest::Check(name, as_if_new.into())));
    }

    /// A round has room for so many `generations`.
    fn choose_read_back(&mut self, records: &[&ClosedGeneration], period: u64, generations: u64) {
        let before = self.last_period.replace(period).unwrap_or(period.saturating_sub(PERIODS_INHERITED));
        for record in records {
            let bytes: u64 = record.ledgers.bytes();
            let share = bytes.div_ceil(BYTES_PER_PERIOD).clamp(1, PERIODS_MAX);
            let round_of = |period: u64| (period / share).wrapping_add(record.id.0) / generations.max(1);
            if round_of(before) != round_of(period) && !self.due.contains(&record.id) {
                self.due.push_back(record.id);
            }
        }
        let is_left = |id: &GenerationId| records.iter().any(|record| record.id == *id);
        self.due.retain(is_left);
        self.in_doubt = self.in_doubt.filter(is_left).or_else(|| self.due.pop_front());
    }

    pub fn on_reply(&mut self, id: MetaId, reply: &ArchiveReply) {
        if self.asked.take_if(|asked| *asked == id).is_some() && *reply == ArchiveReply::Incomplete {
            let displaced = std::mem::replace(&mut self.in_doubt, self.last);
            self.due.extend(displaced.filter(|id| !self.due.contains(id)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Extent, LedgerId, OpenGeneration, WallTime};

    #[test]
    fn each_large_generation_is_read_back_within_a_day_however_often_its_owner_changes() {
        let large = |id| {
            let ledgers = [(LedgerId(1), Extent { entries: 1, bytes: 20 << 20 })];
            let open = OpenGeneration { id: GenerationId(id), ..OpenGeneration::default() };
            open.close(ledgers.into(), Vec::new(), WallTime(0)).unwrap()
        };
        let records = Vec::from_iter((1..=8).map(large));
        let records = Vec::from_iter(&records);
        for tenure in [10, 200, 480] {
            let (mut patrol, mut read) = (Patrol::new(Time::default()), Vec::new());
            for period in 1000..1480 {
                if period % tenure == 0 {
                    patrol = Patrol::new(Time::default());
                    continue;
                }
                patrol.choose_read_back(&records, period, 8);
                read.extend(patrol.in_doubt.take());
            }
            assert_eq!(BTreeSet::from_iter(&read).len(), 8, "{tenure}");
            assert!(read.len() <= 24, "{tenure}");
        }
    }
}
