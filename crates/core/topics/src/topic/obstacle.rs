//! What can stand in the way of an attach.

use crate::api::{ClientId, Refusal};

/// Why an attach did not succeed.
#[derive(Debug)]
pub enum Obstacle {
    Refused(Refusal),
    /// It is refused if any of these connections is alive.
    Rivals(Vec<ClientId>, Refusal),
    /// It is refused if all of these connections are alive.
    Crowd(Vec<ClientId>, Refusal),
    /// The producer has asked to wait until the topic has no other.
    Queued,
}

impl From<Refusal> for Obstacle {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}
