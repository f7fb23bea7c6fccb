//! Keeping deliveries out of the way of a client that attaches a consumer again, although nothing has ended its attachment.
//!
//! - Client: Go. Shown in 0.21. Only 0.20 and 0.21 can be sent back, and from 0.22 an obsolete answer has no grant.
//! - Later releases: only the short hold after a lookup is kept. None is sent back, and none is awaited for a further grant.
//! - Timers: `SECOND_ATTACH`, `GRANT_PATIENCE`, `DOUBT_PATIENCE`.
//! - Bug: `journal/bugs/go-subscribed-twice.md`, `journal/bugs/go-acted-late-on-its-first-answer.md`, `journal/bugs/go-granted-its-queue-twice.md`.
//!
//! Go's client does that if a connection broke while it was attaching. It looks the topic up, empties its queue and
//! attaches. What arrives after it has emptied the queue is kept, and so overtakes what was dropped. It reads each
//! connection in order, so a lookup on the consumer's own connection is warning enough: all that was sent before the
//! answer is in the queue by then. From such a lookup until the attach that follows it, the consumer is sent nothing.
//!
//! The lookup may come by another way. So a consumer that returns is also *sent back*
//! once. Its client notes one reconnection at most, so that none is left over after the attach that follows.
//!
//! For each answer, the client drops the entry in its hand and grants a whole queue of permits, but at any later time. So
//! a consumer is also sent nothing until there has been a grant for each answer.

use std::time::Duration;

use ledger::Time;

use super::turn::Turn;
use crate::api::{ClientId, PingNumber};
use crate::settings::{CLIENT_POLL, RECONNECTION};

/// A client that attaches a consumer twice in a row needs only a lookup in between, which usually takes far less than this.
const SECOND_ATTACH: Duration = Duration::from_millis(100);
/// For so many earlier answers at most a grant is awaited. A consumer without a queue heeds none, so its count would only grow.
const EARLIER_ANSWERS_MAX: u8 = 3;
/// How long a further grant is awaited, before a ping ends the wait. One may have gone astray.
const GRANT_PATIENCE: Duration = Duration::from_secs(20);
/// The same, if it may well be that none is to come.
const DOUBT_PATIENCE: Duration = Duration::from_secs(1);

/// The wait for a consumer to act on the latest answer, when it has granted permits that may be for an earlier one.
#[derive(Debug)]
struct AwaitedGrant {
    until: Time,
    ping: Option<PingNumber>,
}

/// The watch over a consumer that has lately attached.
#[derive(Debug, Default)]
struct Watch {
    /// Later lookups are not for this consumer.
    until: Time,
    /// It is sent nothing before this time, in case its lookup comes by another way.
    quiet_until: Time,
    awaited_grant: Option<AwaitedGrant>,
    is_holding: bool,
}

/// What is known of the answers to a consumer's attaches, and of what its client has made of them.
#[derive(Debug, Default)]
pub struct Answers {
    watch: Option<Box<Watch>>,
    /// How many have had no grant yet.
    unheeded: u8,
    /// Whether it has been away since one of those.
    may_have_lost_grants: bool,
    /// Whether it is told to attach once more with the answer to this attach. Its permits then count for nothing.
    is_sent_back: bool,
}

/// What an attachment leaves to the one that replaces it.
#[derive(Clone, Copy, Debug)]
pub struct EarlierAnswers {
    pub unheeded: u8,
    may_have_lost_grants: bool,
    pub was_sent_back: bool,
}

impl EarlierAnswers {
    /// Of an attachment that had ended.
    pub fn noted(unheeded: u8) -> Self {
        Self { unheeded, may_have_lost_grants: true, was_sent_back: false }
    }

    /// For an attach that has come by another way. A grant that takes the old one is lost.
    pub fn on_another_connection(self) -> Self {
        Self { may_have_lost_grants: true, ..self }
    }
}

impl Answers {
    pub fn inherit(&mut self, earlier: EarlierAnswers) {
        self.unheeded = earlier.unheeded.min(EARLIER_ANSWERS_MAX);
        self.may_have_lost_grants = earlier.unheeded > 0 && earlier.may_have_lost_grants;
    }

    pub fn bequeath(&self) -> EarlierAnswers {
        let Self { unheeded, may_have_lost_grants, is_sent_back, .. } = *self;
        EarlierAnswers { unheeded, may_have_lost_grants, was_sent_back: is_sent_back }
    }

    pub fn set_sent_back(&mut self, is_sent_back: bool) {
        self.is_sent_back = is_sent_back;
    }

    pub fn is_sent_back(&self) -> bool {
        self.is_sent_back
    }

    /// The attach is being answered.
    pub fn on_answer(&mut self) {
        self.unheeded = self.unheeded.saturating_add(1);
    }

    /// Begins the watch, for a consumer that keeps an order.
    pub fn watch(&mut self, may_be_returning: bool, now: Time) {
        let quiet_until = if may_be_returning { now + SECOND_ATTACH } else { now };
        self.watch = Some(Box::new(Watch { until: now + RECONNECTION, quiet_until, ..Watch::default() }));
    }

    pub fn is_watched(&self) -> bool {
        self.watch.is_some()
    }

    /// Any grant heeds one answer, even one whose permits do not count.
    pub fn on_grant(&mut self) {
        self.unheeded = self.unheeded.saturating_sub(1);
    }

    /// Whether the grant that has just come only repeats the permits of the one before it. A queue that is granted twice
    /// would overflow, and that blocks the thread which reads the client's connection.
    pub fn is_repeat(&mut self, permits: u32, has_begun: bool, now: Time) -> bool {
        let is_last = self.unheeded == 0;
        if !is_last {
            self.watch.get_or_insert_default();
        }
        let Some(watch) = &mut self.watch else { return false };
        // A consumer without a queue grants nothing for an answer, but one permit for each call.
        let is_next_sure = permits > 1 && !self.may_have_lost_grants;
        let until = now + if is_next_sure { GRANT_PATIENCE } else { DOUBT_PATIENCE };
        let awaited = (!is_last).then_some(AwaitedGrant { until, ping: None });
        let was_awaited = std::mem::replace(&mut watch.awaited_grant, awaited).is_some();
        was_awaited || (has_begun && permits > 1 && now < watch.quiet_until)
    }

    /// Whether the consumer must be sent nothing in this round.
    pub fn is_holding(&self) -> bool {
        self.watch.as_ref().is_some_and(|watch| watch.is_holding)
    }

    /// Call it at the start of each round. Returns whether a hold has ended.
    pub fn review(&mut self, client: ClientId, turn: &mut impl Turn) -> bool {
        let Some(watch) = &mut self.watch else { return false };
        let now = turn.now();
        if let Some(awaited) = watch.awaited_grant.as_mut().filter(|it| it.until <= now) {
            let ping = *awaited.ping.get_or_insert_with(|| turn.ping(client));
            if turn.is_answered(client, ping) {
                (watch.awaited_grant, self.unheeded) = (None, 0);
            }
        }
        let is_awaited = now < watch.until && turn.awaits_attach(client);
        let until = match &watch.awaited_grant {
            Some(awaited) => awaited.until.max(now + CLIENT_POLL),
            None if is_awaited => now + CLIENT_POLL,
            None => watch.quiet_until,
        };
        let was_holding = std::mem::replace(&mut watch.is_holding, now < until);
        if watch.is_holding {
            turn.wake_after(until - now);
        }
        let has_ended = was_holding && !watch.is_holding;
        self.watch.take_if(|watch| !watch.is_holding && watch.until <= now);
        has_ended
    }

    /// Whether nothing is left to watch, for a consumer whose attach has been answered.
    pub fn are_settled(&self) -> bool {
        self.watch.is_none() && self.unheeded == 0 && !self.is_sent_back
    }
}
