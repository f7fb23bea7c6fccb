//! What a takeover does when a seat knows of a later generation than the shard's record does.
//!
//! Usually a rival opened it. Otherwise the metadata store has gone backwards without a cold start, so that no roll
//! call has found it. Only the store can tell which, and either way the takeover must not finish, so it asks.

use super::{Env, Loss};
use crate::lineage::Fork;
use crate::meta::{MetaId, MetaReply, MetaRequest};
use crate::timeouts::RETRY_READ;
use crate::{Key, NodeName, Time};

/// The first such report, if there has been one, and the request that takes it to the metadata store.
#[derive(Debug, Default)]
pub(super) struct Challenge {
    evidence: Option<Fork>,
    asking: Option<MetaId>,
    ask_at: Time,
}

impl Challenge {
    pub fn raise(&mut self, reported_by: &NodeName, newest: Key) {
        self.evidence.get_or_insert_with(|| Fork::new(newest, reported_by.clone()));
    }

    pub fn is_raised(&self) -> bool {
        self.evidence.is_some()
    }

    pub fn flush(&mut self, env: &mut Env) {
        if let Some(evidence) = &self.evidence
            && self.deadline() <= env.now.time
        {
            self.ask_at = env.now.time + RETRY_READ;
            self.asking =
                Some(env.ask_meta(Some(evidence.newest.shard), MetaRequest::ReportFork(evidence.clone())));
        }
    }

    pub fn deadline(&self) -> Time {
        if self.is_raised() && self.asking.is_none() { self.ask_at } else { Time::NEVER }
    }

    pub fn awaits(&self, id: MetaId) -> bool {
        self.asking == Some(id)
    }

    pub fn on_reply(&mut self, reply: MetaReply) -> Result<(), Loss> {
        self.asking = None;
        let MetaReply::Shard(found) = reply else { return Ok(()) };
        Err(Loss::Superseded(found.map(Box::new)))
    }
}
