//! Keeping deliveries out of the way of a client that attaches a consumer again, although nothing has ended its attachment.
//!
//! Go's client does that if a connection broke while it was attaching. It looks the topic up, empties its queue and
//! attaches. What arrives after it has emptied the queue is kept, and so overtakes what was dropped. It reads each
//! connection in order, so a lookup on the consumer's own connection is warning enough: all that was sent before the
//! answer is in the queue by then. From such a lookup until the attach that follows it, the consumer is sent nothing.
//!
//! The lookup may come by another way. So a consumer that returns is also [sent back](super::Consumer::is_sent_back)
//! once. Its client notes one reconnection at most, so that none is left over after the attach that follows.
//!
//! For each answer, the client drops the entry in its hand and grants a whole queue of permits, but at any later time. So
//! a consumer is also sent nothing until there has been a grant for each answer.

use std::time::Duration;

use ledger::Time;
use ledger::log::Log;

use super::round::Round;
use crate::api::{ClientId, Events};
use crate::connections::PingNumber;
use crate::settings::{RECONNECTION, RIVAL_POLL, SECOND_ATTACH};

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
pub struct SecondAttach {
    /// Later lookups are not for this consumer.
    watched_until: Time,
    /// It is sent nothing before this time, in case its lookup comes by another way.
    quiet_until: Time,
    awaited_grant: Option<AwaitedGrant>,
    is_holding: bool,
}

impl SecondAttach {
    pub fn new(now: Time, may_be_returning: bool) -> Self {
        let quiet_until = if may_be_returning { now + SECOND_ATTACH } else { now };
        Self { watched_until: now + RECONNECTION, quiet_until, ..Self::default() }
    }

    /// Takes a grant, after which `is_last` says whether each answer has had one. Returns whether it only repeats the
    /// permits of the grant before it.
    pub fn on_grant(&mut self, is_last: bool, is_next_sure: bool, now: Time) -> bool {
        let until = now + if is_next_sure { GRANT_PATIENCE } else { DOUBT_PATIENCE };
        let awaited = (!is_last).then_some(AwaitedGrant { until, ping: None });
        std::mem::replace(&mut self.awaited_grant, awaited).is_some()
    }

    /// Whether the consumer cannot have been sent anything yet.
    pub fn is_quiet(&self, now: Time) -> bool {
        now < self.quiet_until
    }

    /// Whether the consumer must be sent nothing in this round.
    pub fn is_holding(&self) -> bool {
        self.is_holding
    }

    /// Call it at the start of each round, with the consumer's count of answers that have had no grant. Returns whether a
    /// hold has ended.
    pub fn review(
        &mut self,
        client: ClientId,
        unheeded_answers: &mut u8,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        let now = round.cx.now.time;
        if let Some(awaited) = self.awaited_grant.as_mut().filter(|it| it.until <= now) {
            let connections = &mut round.cx.shared.connections;
            let ping = *awaited.ping.get_or_insert_with(|| connections.ping(client, round.cx.events));
            if connections.is_answered(client, ping) {
                (self.awaited_grant, *unheeded_answers) = (None, 0);
            }
        }
        let is_awaited = (now < self.watched_until)
            && round.cx.shared.connections.awaits_attach(client, round.name, now, round.cx.events);
        let until = match &self.awaited_grant {
            Some(awaited) => awaited.until.max(now + RIVAL_POLL),
            None if is_awaited => now + RIVAL_POLL,
            None => self.quiet_until,
        };
        let was_holding = std::mem::replace(&mut self.is_holding, now < until);
        if self.is_holding {
            round.wake_after(until - now);
        }
        was_holding && !self.is_holding
    }
}
