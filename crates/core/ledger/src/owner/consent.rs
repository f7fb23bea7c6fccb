//! Asking an operator for consent to go on without data that is gone.
//!
//! The shard writes what it would give up to the metadata store, and polls for the answer. Consent is given to that
//! very text, epoch and generation, so it cannot excuse any later loss.

use super::Env;
use crate::meta::{Impasse, MetaId, MetaReply, MetaRequest};
use crate::{ShardId, Time};

#[derive(Debug, Default)]
pub(super) struct ConsentRequest {
    asking: Option<(MetaId, Impasse)>,
    ask_at: Time,
    accepted: Option<Impasse>,
}

impl ConsentRequest {
    /// Asks, unless it has just done so. Call it repeatedly for as long as the shard is stopped.
    pub fn is_granted(&mut self, shard: ShardId, impasse: Impasse, env: &mut Env) -> bool {
        if self.accepted.as_ref() == Some(&impasse) {
            tracing::warn!(%shard, "an operator has accepted this loss, so the shard goes on: {:?}", impasse.cause);
            return true;
        }
        if self.asking.is_none() && self.ask_at <= env.now.time {
            self.ask_at = env.now.time + env.timeouts.patience() / 2;
            let id = env.ask_meta(Some(shard), MetaRequest::ReportImpasse(shard, impasse.clone()));
            self.asking = Some((id, impasse));
        }
        false
    }

    pub fn was_given(&self) -> bool {
        self.accepted.is_some()
    }

    /// When it next wants to ask.
    pub fn deadline(&self) -> Time {
        if self.asking.is_some() { Time::NEVER } else { self.ask_at }
    }

    pub fn awaits(&self, id: MetaId) -> bool {
        self.asking.as_ref().is_some_and(|(awaited, _)| *awaited == id)
    }

    pub fn on_reply(&mut self, id: MetaId, reply: &MetaReply) {
        if let Some((_, impasse)) = self.asking.take_if(|(awaited, _)| *awaited == id)
            && *reply == MetaReply::Accepted
        {
            self.accepted = Some(impasse);
        }
    }
}
