//! The way from a lane to the sockets of devices.

use std::any::Any;
use std::sync::Arc;

use lane::ClientId;
use security::{TokenError, TokenKeys};

/// Gives the keys that sign valid tokens. An operator may change them while the broker runs.
pub type KeySource = Box<dyn Fn() -> Arc<TokenKeys> + Send + Sync>;

/// A connection on its way to another lane of its broker. Only an edge can look inside.
pub struct Mover(pub(crate) Box<dyn Any + Send>);

/// What a driver does for MQTT. Anything that is sent to a closed connection is dropped.
pub trait Devices {
    /// Queues a packet, or the next part of one.
    fn send_packet(&mut self, client: ClientId, packet: &[u8]);

    /// Whether a message of this size may be queued now.
    fn has_room(&mut self, client: ClientId, bytes: usize) -> bool;

    /// Closes the connection, after trying to send what is queued.
    fn hang_up(&mut self, client: ClientId);

    /// How many lanes the broker has, among which connections can be moved.
    fn lanes(&self) -> u16 {
        1
    }

    /// Whether a connection could be moved now. It cannot while anything is queued for it.
    fn can_move(&mut self, _client: ClientId) -> bool {
        false
    }

    /// Opens a connection's socket at the lane with this index, with all that is unread, and gives `mover` to
    /// [`Mqtt::take_in`](crate::Mqtt::take_in) there. That must not fail, and must come before any later mail of this lane's.
    fn move_to(&mut self, _client: ClientId, _lane: u16, _mover: Mover) {
        unreachable!("no connection can be moved")
    }

    /// Whether other nodes bear the wall clock out. One that may be ahead expires no message.
    fn is_clock_trusted(&self) -> bool {
        true
    }

    /// Counts a connection as one of its token's subject. The error says why that may have no more.
    fn admit_subject(&mut self, _client: ClientId, _subject: &str) -> Result<(), String> {
        Ok(())
    }

    /// Lets the operator know of a token that was not taken, and of whose it says that it is.
    fn report_bad_token(&mut self, _client: ClientId, _subject: Option<&str>, _error: TokenError) {}

    /// Lets the operator know of a packet that its token does not allow.
    fn report_forbidden(&mut self, _client: ClientId, _subject: &str, _reason: &str) {}
}
