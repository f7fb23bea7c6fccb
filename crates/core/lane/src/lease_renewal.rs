//! Asking the metadata store, again and again, whether the limits that the lane has heard of are still current.
//!
//! A watch that is silent looks like one that has nothing to say. Without these answers, a lane that is cut off would
//! go on dropping messages by a limit that has been lifted. The topics' `LimitsLease` has the rule. While the store is out
//! of reach, the driver has the seats answer in its place. A topic's number of partitions counts as a limit here.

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
    /// Whether the last renewal was on the word of the seats.
    rests_on_seats: bool,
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
    is_answered_by_seats: bool,
    /// Whether a shard may have got other seats since it was asked.
    has_old_seats: bool,
}

impl LimitsCheck {
    /// Returns whether the reply was meant for it.
    pub fn on_reply(&mut self, id: MetaId, reply: &MetaReply, now: Time) -> bool {
        let Some(question) = self.question.as_mut().filter(|question| question.id == id) else {
            return false;
        };
        if let MetaReply::Limits(version) | MetaReply::LimitsBySeats(version) = reply {
            question.answer = Some(*version);
            question.is_answered_by_seats = matches!(reply, MetaReply::LimitsBySeats(_));
        } else {
            self.question = None;
            self.has_failed = true;
            self.ask_at = now + RETRY;
        }
        true
    }

    /// Tells the topics what is known. Call it before they do any work.
    pub fn review(&mut self, shards: &mut Shards, cluster: &Cluster) {
        let (now, lease) = (cluster.env.now.time, &mut shards.shared.policies.lease);
        let version = LimitsVersion { roll_call: cluster.env.roll_call.id, changed: self.heard };
        if version.roll_call != self.version.roll_call {
            self.ask_at = now;
        }
        self.has_news_for_shards |= version != self.version && version.changed != Revision::ABSENT;
        self.version = version;
        lease.set_version(version);
        let is_heard = |answer: LimitsVersion| answer <= version;
        if let Some(question) = self.question.take_if(|question| question.answer.is_some_and(is_heard)) {
            self.has_failed = false;
            if question.is_answered_by_seats && question.has_old_seats {
                self.ask_at = now;
            } else if question.answer.is_some_and(|answer| answer.roll_call == version.roll_call) {
                self.rests_on_seats = question.is_answered_by_seats;
                if !question.seen.is_empty() {
                    self.has_news_for_shards = true;
                    self.wake_at = now;
                }
                lease.renew(question.asked, question.seen);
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
    ///
    /// Call it before the lane's requests to the store are sent. Once a swap among them has applied, a change of the limits
    /// no longer waits for the old seats, so their word ends here.
    pub fn ask(&mut self, shards: &mut Shards, cluster: &mut Cluster) {
        if cluster.env.meta_requests.iter().any(|(.., request)| matches!(request, MetaRequest::Swap(_))) {
            self.question.iter_mut().for_each(|question| question.has_old_seats = true);
            if std::mem::take(&mut self.rests_on_seats) {
                shards.shared.policies.lease.revoke();
                self.ask_at = cluster.env.now.time;
            }
        }
        let (now, policies) = (cluster.env.now, &shards.shared.policies);
        // An answer that the watch never catches up with must not end the asking.
        self.question.take_if(|question| question.answer.is_some() && self.ask_at <= now.time);
        let is_due = self.ask_at <= now.time || !(self.has_failed || policies.lease.unjudged().is_empty());
        let has_limits = policies.has_limits() || self.heard != Revision::ABSENT;
        self.is_idle = has_limits && self.question.is_none();
        if is_due && self.is_idle {
            self.is_idle = false;
            let seen: Vec<_> = policies.lease.unjudged().iter().copied().collect();
            let id = cluster.env.ask_meta(None, MetaRequest::CheckLimits(seen.clone()));
            self.question = Some(Question {
                id,
                asked: now,
                seen,
                answer: None,
                is_answered_by_seats: false,
                has_old_seats: false,
            });
            self.ask_at = now.time + ASK_EVERY;
        }
    }

    /// When it must be called at the latest. The lane's ticks usually come sooner, but may be further apart than the
    /// lease lasts.
    pub fn deadline(&self) -> Time {
        if self.is_idle { self.ask_at + ASK_EVERY } else { Time::NEVER }
    }
}

#[cfg(test)]
mod tests {
    use ledger::meta::Swap;
    use ledger::{ClusterId, ClusterSettings, Incarnation, Owner, ShardId, ShardRecord};

    use super::*;
    use crate::config::LaneConfig;

    #[derive(Clone, Copy)]
    enum Step {
        Answer(fn(LimitsVersion) -> MetaReply),
        Roll,
    }

    /// Whether a lane may drop messages after these steps, which follow its first question.
    fn may_drop_after(steps: &[Step]) -> bool {
        let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() };
        let me = Owner { name: "me".into(), incarnation: Incarnation(1) };
        let config = LaneConfig {
            me: me.clone(),
            lane: 0,
            settings,
            tuning: Default::default(),
            seed: 0,
            secret: [0; 32],
        };
        let (mut shards, mut cluster) = (Shards::new(&config), Cluster::new(&config, Now::default()));
        shards.shared.policies.lease.revoke();
        let mut check = LimitsCheck { heard: Revision(1), ..LimitsCheck::default() };
        let record = ShardRecord {
            epoch: Default::default(),
            owner: me,
            open: None,
            written_by: Default::default(),
            fork: None,
            given_up_below: Default::default(),
            predecessor: None,
        };
        let swap = Swap {
            volume: None,
            shard: ShardId(0),
            expected: Revision(1),
            replaces: None,
            record,
            closed: None,
            nodes: Vec::new(),
            roll_call: Default::default(),
            level: ledger::Level::NEWEST,
        };
        check.ask(&mut shards, &mut cluster);
        for step in steps {
            cluster.env.meta_requests.clear();
            match step {
                Step::Answer(reply) => {
                    let id = check.question.as_ref().expect("it asks again at once").id;
                    check.on_reply(id, &reply(LimitsVersion::default()), Time(0));
                }
                Step::Roll => _ = cluster.env.ask_meta(None, MetaRequest::Swap(swap.clone())),
            }
            check.review(&mut shards, &cluster);
            check.ask(&mut shards, &mut cluster);
        }
        shards.shared.policies.lease.allows(None, Now::default())
    }

    #[test]
    fn the_word_of_the_seats_ends_when_a_shard_may_get_others() {
        let (store, seats) = (Step::Answer(MetaReply::Limits), Step::Answer(MetaReply::LimitsBySeats));
        assert!(may_drop_after(&[seats]));
        assert!(!may_drop_after(&[seats, Step::Roll]) && !may_drop_after(&[Step::Roll, seats]));
        assert!(may_drop_after(&[seats, Step::Roll, seats]) && may_drop_after(&[Step::Roll, seats, seats]));
        assert!(may_drop_after(&[store, Step::Roll]) && may_drop_after(&[Step::Roll, store]));
    }
}
