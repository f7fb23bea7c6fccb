//! What each of an owner's requests means in the bucket.

use futures_util::future::join;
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
            ArchiveRequest::Pack(name, entries) => {
                reply(self.write_pack(name, entries).await.map(ArchiveReply::Packed))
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
            ArchiveRequest::Read(read) => {
                let answer = async { reply(self.answer(&read).await.map(ArchiveReply::Read)) };
                match &read.ahead {
                    Some(later) => _ = join(answer, self.read_ahead(read.name, &read.span, later)).await,
                    None => answer.await,
                }
            }
        }
    }

    async fn answer(&self, read: &ArchiveRead) -> Result<Vec<Payload>> {
        let outcome = match &read.more {
            Some(more) => self.gather(read.name, &read.span, more).await,
            None => self.read(read.name, &read.span).await,
        };
        match outcome {
            Err(Error::Missing(_)) if probe::planted(Bug::MissingObjectIsTrimmed) => {
                Ok(vec![Payload::lost()])
            }
            outcome => outcome,
        }
    }
}
