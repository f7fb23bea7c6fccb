//! Looking whether the bucket still has the generations that could be uploaded again, because they are on the disks too.
//!
//! Each is read back before it leaves the disks, but a quiet shard's newest never leave. No restore point would be whole
//! while one of those lacks an object, or has a damaged one. Sizes are cheap to look at, so that is done often. Bytes must
//! be downloaded, so a large generation waits longer for its turn.

use std::time::Duration;

use super::Env;
use crate::archive::{ArchiveReply, ArchiveRequest};
use crate::meta::MetaId;
use crate::{ClosedGeneration, GenerationId, ShardId, Time};

/// A generation is read back after one period for each so many of its bytes,
const BYTES_PER_PERIOD: u64 = 256 << 10;
/// but after this many at the latest. By default, a shard's eight generations then take a day.
const PERIODS_MAX: u64 = 60;

/// One kind of look, which the generations get in turn.
#[derive(Clone, Copy, Debug)]
struct Round {
    last: Option<GenerationId>,
    last_at: Time,
}

impl Round {
    /// The next generation, if its `pause` since the last look is over.
    fn advance<'a>(
        &mut self,
        closed: &'a [ClosedGeneration],
        now: Time,
        pause: impl Fn(&ClosedGeneration) -> Duration,
    ) -> Option<&'a ClosedGeneration> {
        let in_both = || closed.iter().filter(|record| record.archived.is_some() && record.is_on_disks());
        let after_last = in_both().skip_while(|record| Some(record.id) != self.last).nth(1);
        let next =
            after_last.or_else(|| in_both().next()).filter(|next| self.last_at + pause(next) <= now)?;
        *self = Self { last: Some(next.id), last_at: now };
        Some(next)
    }
}

#[derive(Debug)]
pub(super) struct Patrol {
    look_at: Time,
    asked: Option<MetaId>,
    sizes: Round,
    bytes: Round,
    /// A generation that is to be read back, and uploaded again if need be, until that begins.
    pub in_doubt: Option<GenerationId>,
}

impl Patrol {
    pub fn new(look_at: Time) -> Self {
        let round = Round { last: None, last_at: look_at };
        Self { look_at, asked: None, sizes: round, bytes: round, in_doubt: None }
    }

    /// Once in each `period`, asks about one generation's sizes, and has one read back if that is due.
    pub fn tick(&mut self, shard: ShardId, closed: &[ClosedGeneration], period: Duration, env: &mut Env) {
        let now = env.now.time;
        if now < self.look_at || self.asked.is_some() {
            return;
        }
        self.look_at = now + period;
        self.in_doubt.take_if(|id| !closed.iter().any(|record| record.id == *id && record.is_on_disks()));
        if self.in_doubt.is_none() {
            let due = self.bytes.advance(closed, now, |record| period * periods_before(record));
            self.in_doubt = due.map(|record| record.id);
        }
        let Some(record) = self.sizes.advance(closed, now, |_| Duration::ZERO) else { return };
        let name = record.archive_name(shard).expect("it is archived");
        // As for a new upload, only the packs' sizes are looked at.
        let as_if_new = ClosedGeneration { archived: None, ..record.clone() };
        self.asked = Some(env.ask_archive(shard, ArchiveRequest::Check(name, as_if_new.into())));
    }

    pub fn on_reply(&mut self, id: MetaId, reply: &ArchiveReply) {
        if self.asked.take_if(|asked| *asked == id).is_some() && *reply == ArchiveReply::Incomplete {
            self.in_doubt = self.sizes.last;
        }
    }
}

fn periods_before(record: &ClosedGeneration) -> u32 {
    let bytes: u64 = record.ledgers.values().map(|extent| extent.bytes).sum();
    bytes.div_ceil(BYTES_PER_PERIOD).min(PERIODS_MAX) as u32
}
