//! Asking the metadata store, again and again, whether the limits that the lane has heard of are still current.
//!
//! A watch that is silent looks like one that has nothing to say. Without these answers, a lane that is cut off would
//! go on dropping messages by a limit that has been lifted. The topics' `Licence` has the rule. While the store is out
//! of reach, the driver has the seats answer in its place.

use std::time::Duration;

use ledger::meta::{LimitsVersion, MetaId, MetaReply, MetaRequest};
use ledger::{Now, Revision, Time};

use crate::cluster::Cluster;
use crate::shards::Shards;

/// A third of the lease, so that one slow answer does not end it.
const ASK_EVERY: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(100);
/// Each shard writes down which limits it has seen. Idle ones are woken for that no more often than this.
const WAKE_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct LimitsCheck {
    /// When a limit was last written, as far as the watch has come.
    pub heard: Revision,
    /// What the topics were last told.
    version: LimitsVersion,
    question: Option<Question>,
    ask_at: Time,
    /// Whether the next question must wait for its time, even if a shard has something to ask.
    has_failed: bool,
    /// Whether only the time keeps it from asking.
    is_idle: bool,
    has_news_for_shards: bool,
    wake_at: Time,
}

#[derive(Debug)]
struct Question {
    id: MetaId,
    asked: Now,
    seen: Vec<LimitsVersion>,
    /// It counts once the watch has come as far.
    answer: Option<LimitsVersion>,
}

impl LimitsCheck {
    /// Returns whether the reply was meant for it.
    pub fn on_reply(&mut self, id: MetaId, reply: &MetaReply, now: Time) -> bool {
        let Some(question) = self.question.as_mut().filter(|question| question.id == id) else {
            return false;
        };
        if let MetaReply::Limits(version) = reply {
            question.answer = Some(*version);
        } else {
            self.question = None;
            self.has_failed = true;
            self.ask_at = now + RETRY;
        }
        true
    }

    /// Tells the topics what is known. Call it before they do any work.
    pub fn review(&mut self, shards: &mut Shards, cluster: &Cluster) {
        let (now, licence) = (cluster.env.now.time, &mut shards.shared.policies.licence);
        let version = LimitsVersion { roll_call: cluster.env.roll_call.id, changed: self.heard };
        if version.roll_call != self.version.roll_call {
            self.ask_at = now;
        }
        self.has_news_for_shards |= version != self.version && version.changed != Revision::ABSENT;
        self.version = version;
        licence.set_version(version);
        let is_heard = |answer: LimitsVersion| answer <= version;
        if let Some(question) = self.question.take_if(|question| question.answer.is_some_and(is_heard)) {
            self.has_failed = false;
            if question.answer.is_some_and(|answer| answer.roll_call == version.roll_call) {
                if !question.seen.is_empty() {
                    self.has_news_for_shards = true;
                    self.wake_at = now;
                }
                licence.renew(question.asked, question.seen);
            }
        }
        if self.has_news_for_shards && self.wake_at <= now {
            self.has_news_for_shards = false;
            self.wake_at = now + WAKE_EVERY;
            let owned: Vec<_> = shards.table.iter().map(|owned| owned.id).collect();
            for shard in owned {
                shards.table.touch(shard);
            }
        }
    }

    /// Asks if it is time to. A cluster that has never had a limit is asked nothing.
    pub fn ask(&mut self, shards: &Shards, cluster: &mut Cluster) {
        let (now, policies) = (cluster.env.now, &shards.shared.policies);
        // An answer that the watch never catches up with must not end the asking.
        self.question.take_if(|question| question.answer.is_some() && self.ask_at <= now.time);
        let is_due = self.ask_at <= now.time || !(self.has_failed || policies.licence.unjudged().is_empty());
        let has_limits = policies.has_limits() || self.heard != Revision::ABSENT;
        self.is_idle = has_limits && self.question.is_none();
        if is_due && self.is_idle {
            self.is_idle = false;
            let seen: Vec<_> = policies.licence.unjudged().iter().copied().collect();
            let id = cluster.env.ask_meta(None, MetaRequest::CheckLimits(seen.clone()));
            self.question = Some(Question { id, asked: now, seen, answer: None });
            self.ask_at = now.time + ASK_EVERY;
        }
    }

    /// When it must be called at the latest. The lane's ticks usually come sooner, but may be further apart than the
    /// lease lasts.
    pub fn deadline(&self) -> Time {
        if self.is_idle { self.ask_at + ASK_EVERY } else { Time::NEVER }
    }
}
