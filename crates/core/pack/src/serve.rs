//! What each of an owner's requests means in the bucket.

use futures_util::future::{join, join_all};
use ledger::Payload;
use ledger::archive::{ArchiveRead, ArchiveReply, ArchiveRequest};
use probe::Bug;

use crate::archive::Archive;
use crate::bucket::Bucket;
use crate::error::{Error, Result};
use crate::expiry;
use crate::head::Head;

impl<B: Bucket> Archive<B> {
    /// Carries out a request. It may go on after it has replied, to fetch ahead of a reader.
    pub async fn serve(&self, request: ArchiveRequest, reply: impl FnOnce(ArchiveReply)) {
        let reply = |outcome: Result<_>| {
            reply(outcome.unwrap_or_else(|error| ArchiveReply::Failed(error.to_string())))
        };
        let verdict = |is_whole| if is_whole { ArchiveReply::Whole } else { ArchiveReply::Incomplete };
        match request {
            ArchiveRequest::Check(name, record) => {
                reply(self.needs_no_upload(name, &record).await.map(verdict))
            }
            ArchiveRequest::Pack(name, order, entries) => {
                reply(self.write_pack(name, order, entries).await.map(ArchiveReply::Packed))
            }
            ArchiveRequest::Seal(name, record, packs) => {
                reply(
                    self.seal(&Head { name, record: *record, packs, originals: Vec::new() })
                        .await
                        .map(verdict),
                );
            }
            ArchiveRequest::Merge(name, draft, sources) => {
                reply(self.merge(name, &draft, &sources).await.map(verdict))
            }
            ArchiveRequest::Sweep(sweep) => {
                reply(
                    expiry::sweep(&self.bucket, &sweep)
                        .await
                        .map(|has_more| ArchiveReply::Swept { has_more }),
                );
            }
            ArchiveRequest::Scrub(step) => {
                reply(self.scrub(&step).await.map(|it| ArchiveReply::Scrubbed(it.into())))
            }
            ArchiveRequest::Read(read) => {
                let reply = |outcome| match outcome {
                    Err(Error::Missing(_)) if probe::planted(Bug::MissingObjectIsTrimmed) => {
                        reply(Ok(ArchiveReply::Read(vec![Payload::lost()])))
                    }
                    outcome => reply(outcome.map(ArchiveReply::Read)),
                };
                self.answer(&read, reply).await;
            }
        }
    }

    async fn answer(&self, read: &ArchiveRead, reply: impl FnOnce(Result<Vec<Payload>>)) {
        let ArchiveRead { name, span, more, ahead } = read;
        let Some(more) = more else {
            let answer = async { reply(self.read(*name, span).await) };
            match ahead {
                Some(later) => _ = join(answer, self.read_ahead(*name, span, later)).await,
                None => answer.await,
            }
            return;
        };
        match self.plan_gather(*name, span, more).await {
            Ok(plan) => {
                // It comes first, so that a block which is wanted now is fetched together with those after it.
                let fetches = if ahead.is_some() { self.gather_ahead(&plan.used) } else { Vec::new() };
                let answer = async { reply(self.collect(&plan, span.bytes_max.into()).await) };
                join(answer, join_all(fetches)).await;
            }
            Err(error) => reply(Err(error)),
        }
    }
}
