//! Looking whether the bucket still has the generations that could be uploaded again, because they are on the disks too.
//!
//! Each is read back before it leaves the disks, but a quiet shard's newest never leave. No restore point would be whole
//! while one of those lacks an object.

use std::time::Duration;

use super::Env;
use crate::archive::{ArchiveReply, ArchiveRequest};
use crate::meta::MetaId;
use crate::{ClosedGeneration, GenerationId, ShardId, Time};

#[derive(Debug)]
pub(super) struct Patrol {
    look_at: Time,
    asked: Option<MetaId>,
    last: Option<GenerationId>,
    /// A generation of which the bucket has lost something, until its upload begins.
    pub incomplete: Option<GenerationId>,
}

impl Patrol {
    pub fn new(look_at: Time) -> Self {
        Self { look_at, asked: None, last: None, incomplete: None }
    }

    /// Asks about one generation in each `period`, in turn.
    pub fn tick(&mut self, shard: ShardId, closed: &[ClosedGeneration], period: Duration, env: &mut Env) {
        if env.now.time < self.look_at || self.asked.is_some() {
            return;
        }
        self.look_at = env.now.time + period;
        let in_both = || closed.iter().filter(|record| record.archived.is_some() && record.is_on_disks());
        let after_last = in_both().skip_while(|record| Some(record.id) != self.last).nth(1);
        let Some(record) = after_last.or_else(|| in_both().next()) else { return };
        let name = record.archive_name(shard).expect("it is archived");
        // As for a new upload, only the packs' sizes are looked at.
        let as_if_new = ClosedGeneration { archived: None, ..record.clone() };
        self.last = Some(record.id);
        self.asked = Some(env.ask_archive(shard, ArchiveRequest::Check(name, as_if_new.into())));
    }

    pub fn on_reply(&mut self, id: MetaId, reply: &ArchiveReply) {
        if self.asked.take_if(|asked| *asked == id).is_some() && *reply == ArchiveReply::Incomplete {
            self.incomplete = self.last;
        }
    }
}
