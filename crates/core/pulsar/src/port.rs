//! The boundary between a server and its driver: what comes in, and what goes out to clients.

use lane::ClientId;
use message::Body;
use pulsar_wire::{Command, Frame};
use security::TokenError;

/// What reaches a [`lane::Server`] whose first protocol is Pulsar's.
pub type Input = lane::ServerInput<Frame>;

/// The way to the clients. Anything that is sent to a closed connection is dropped.
pub trait Clients {
    /// Asks for the memory that telling this client something will need. It changes nothing.
    #[inline(always)]
    fn prefetch(&mut self, _: ClientId) {}

    /// Queues a frame.
    fn send(&mut self, client: ClientId, command: &Command, body: Option<&Body>);

    /// Whether so much is waiting for this client that it should be sent no more messages. Once this
    /// has returned true, [`Input::ClientDrained`] follows when there is room.
    fn is_congested(&mut self, client: ClientId) -> bool;

    /// Sets room aside for a message that is not small. If there is none, this returns false, and
    /// [`Input::ClientDrained`] follows when there is.
    fn make_room(&mut self, _: ClientId, _bytes: usize) -> bool {
        true
    }

    /// Closes the connection, after trying to send what is queued.
    fn close(&mut self, client: ClientId);

    /// Whether clients reach the cluster's brokers over TLS.
    fn uses_tls(&self) -> bool {
        false
    }

    /// The `host:port` at which a client reaches the lane whose own is `lane`. They differ for a gateway's client, and
    /// `None` means that its gateway has no port for that lane yet.
    fn address_for(&self, _client: ClientId, lane: &str) -> Option<String> {
        Some(lane.into())
    }

    /// Counts a connection as a holder's: the subject of its token, or else the address that a door has named. The
    /// error says why the holder may have no more connections.
    fn admit(&mut self, _client: ClientId, _holder: &str) -> Result<(), String> {
        Ok(())
    }

    /// Lets the operator know of a token that was not taken, and of whose it says that it is.
    fn note_bad_token(&mut self, _client: ClientId, _subject: Option<&str>, _error: TokenError) {}

    /// Lets the operator know of a command that its token does not allow.
    fn note_forbidden(&mut self, _client: ClientId, _subject: Option<&str>, _reason: &str) {}
}
