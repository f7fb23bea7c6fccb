//! The way from a lane to the sockets of Kafka's clients.

use std::sync::Arc;

use lane::ClientId;
use security::{TokenError, TokenKeys};

/// Gives the keys that sign valid tokens. An operator may change them while the broker runs.
pub type KeySource = Box<dyn Fn() -> Arc<TokenKeys> + Send + Sync>;

/// A request to the admin API.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AdminRequest {
    /// That of HTTP.
    pub method: &'static str,
    /// With its query, if it has one.
    pub path: String,
    /// JSON, or nothing.
    pub body: String,
}

/// What a driver does for Kafka's protocol. Anything that is sent to a closed connection is dropped.
pub trait Sockets {
    /// Queues an answer or its next part, and returns true. If there is no room, the server must later be told that the
    /// client has drained.
    fn offer(&mut self, client: ClientId, bytes: &[u8]) -> bool;

    /// Closes the connection, after trying to send what is queued.
    fn shut(&mut self, client: ClientId);

    /// Makes a request of the broker's admin API, with no right but those of a client's token. It must be answered once, with
    /// [`Input::Administered`](lane::Input::Administered) and the `asker`'s two numbers. Returns false, and does nothing, if
    /// the client's holder has too many requests open.
    fn administer(&mut self, asker: (ClientId, u64), token: Option<&str>, request: AdminRequest) -> bool;

    /// The `host:port` at which a client reaches the lane whose own is `lane`, which behind a gateway is another. `None`
    /// means that it has no way there yet.
    fn way_to(&self, _client: ClientId, lane: &str) -> Option<String> {
        Some(lane.into())
    }

    /// Counts a connection as one of its token's subject. The error says why that may have no more.
    fn count_login(&mut self, _client: ClientId, _subject: &str) -> Result<(), String> {
        Ok(())
    }

    /// Lets the operator know of a token that was not taken, and of whose it says that it is.
    fn log_bad_token(&mut self, _client: ClientId, _subject: Option<&str>, _error: TokenError) {}

    /// Lets the operator know of a request that its token does not allow.
    fn log_forbidden(&mut self, _client: ClientId, _subject: &str, _reason: &str) {}

    /// Counts the messages of a producer that is not idempotent, whose resends are stored again.
    fn count_unprotected(&mut self, _messages: u64) {}
}
