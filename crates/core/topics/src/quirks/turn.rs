//! What a workaround may ask of the round of dispatch in which it is called.

use std::time::Duration;

use ledger::Time;

use crate::api::{ClientId, PingNumber};

/// The clock and the connections, as one topic's round has them.
pub trait Turn {
    fn now(&self) -> Time;

    /// Asks for another round after `wait` at the latest.
    fn wake_after(&mut self, wait: Duration);

    fn ping(&mut self, client: ClientId) -> PingNumber;

    fn is_answered(&self, client: ClientId, ping: PingNumber) -> bool;

    /// Whether the client has looked this topic up, so that an attach may be on its way.
    fn awaits_attach(&mut self, client: ClientId) -> bool;
}
