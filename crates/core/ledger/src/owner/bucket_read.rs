//! One read's attempts on the bucket. A missing or damaged object makes it wait, and is never taken for a trim.

use std::time::Duration;

use super::Env;
use crate::archive::{ArchiveRead, ArchiveRequest, Name};
use crate::meta::MetaId;
use crate::protocol::{Class, MoreEntries, Span};
use crate::{ClosedGeneration, Time};

/// After a failure it waits for a quarter of the time since the first, and at most this long.
const PAUSE_MAX: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct BucketRead {
    /// Never, while a request is under way.
    retry_at: Time,
    /// When it first failed, and why it last did.
    failure: Option<Box<(Time, String)>>,
}

impl BucketRead {
    /// Asks for the span in the generation `name` of this `history`, if it is time to.
    pub fn ask(
        &mut self,
        name: Name,
        span: &Span,
        more: &Option<MoreEntries>,
        class: Class,
        history: &[ClosedGeneration],
        env: &mut Env,
    ) -> Option<MetaId> {
        if env.now.time < self.retry_at {
            return None;
        }
        if env.tuning.archive.is_none() {
            self.fail("this broker's settings name no `bucket`".into(), env.now.time);
            return None;
        }
        let later = history[history.partition_point(|record| record.last() <= name.last)..].iter();
        let later = later.filter(|record| !record.is_on_disks() && record.ledgers.contains(span.ledger));
        let later =
            later.filter_map(|record| record.archive_name(name.key.shard)).take(ArchiveRead::AHEAD_MAX);
        let ahead = (class == Class::Backlog).then(|| later.take_while(|_| more.is_none()).collect());
        self.retry_at = Time::NEVER;
        let read = ArchiveRead { name, span: span.clone(), more: more.clone(), ahead };
        Some(env.ask_archive(name.key.shard, ArchiveRequest::Read(read)))
    }

    pub fn fail(&mut self, reason: String, now: Time) {
        probe::reached("archive: a read fails");
        let since = self.failure.as_ref().map_or(now, |failure| failure.0);
        self.failure = Some((since, reason).into());
        self.retry_at = now + ((now - since) / 4).min(PAUSE_MAX);
    }

    /// Why it has been failing for this long.
    pub fn obstacle(&self, now: Time, patience: Duration) -> Option<&str> {
        self.failure
            .as_deref()
            .filter(|(since, _)| now - *since >= patience)
            .map(|(_, reason)| reason.as_str())
    }
}
