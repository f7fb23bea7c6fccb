//! Keeping deliveries out of the way of a client that attaches a consumer again, although nothing has ended its attachment.
//!
//! Go's client does that if a connection broke while it was attaching. It looks the topic up, empties its queue and
//! attaches. What arrives after it has emptied the queue is kept, and so overtakes what was dropped. It reads each
//! connection in order, so a lookup on the consumer's own connection is warning enough: all that was sent before the
//! answer is in the queue by then. From such a lookup until the attach that follows it, the consumer is sent nothing.
//!
//! The lookup may come by another way. So a consumer that returns is also [sent back](super::Consumer::is_sent_back)
//! once. Its client notes one reconnection at most, so that none is left over after the attach that follows.

use ledger::Time;
use ledger::log::Log;

use super::round::Round;
use crate::api::{ClientId, Events};
use crate::settings::{RECONNECTION, RIVAL_POLL, SECOND_ATTACH};

/// The watch over a consumer that has lately attached.
#[derive(Debug)]
pub struct SecondAttach {
    /// Later lookups are not for this consumer.
    watched_until: Time,
    /// It is sent nothing before this time, in case its lookup comes by another way.
    quiet_until: Time,
    is_holding: bool,
}

impl SecondAttach {
    pub fn new(now: Time, may_be_returning: bool) -> Self {
        let quiet_until = if may_be_returning { now + SECOND_ATTACH } else { now };
        Self { watched_until: now + RECONNECTION, quiet_until, is_holding: false }
    }

    /// Whether the consumer must be sent nothing in this round.
    pub fn is_holding(&self) -> bool {
        self.is_holding
    }

    /// Call it at the start of each round. Returns whether a hold has ended.
    pub fn review(&mut self, client: ClientId, round: &mut Round<impl Log, impl Events>) -> bool {
        let now = round.cx.now.time;
        let is_awaited = (now < self.watched_until)
            && round.cx.shared.connections.awaits_attach(client, round.name, now, round.cx.events);
        let until = if is_awaited { now + RIVAL_POLL } else { self.quiet_until };
        let was_holding = std::mem::replace(&mut self.is_holding, now < until);
        if self.is_holding {
            round.wake_after(until - now);
        }
        was_holding && !self.is_holding
    }
}
