//! Pulsar's protocol without I/O, which borrows a [`lane::Lane`] for each call.
//!
//! [`Pulsar`] keeps each connection's session: the handshake, its token and its keep-alive. Every other command is
//! parsed once into a typed request for the lane (`requests.rs`). Everything that the lane and its topics have to say
//! becomes a command in one place (`events.rs`). Error codes, URLs and which client library has which fault (`quirks/`)
//! are known only here, and nothing here knows how messages are stored. Another protocol would be a sibling of this crate.
//!
//! A [`Door`] lets a client reach all lanes through one address.

#![warn(missing_docs)]

mod authorisation;
mod door;
mod events;
mod expected;
mod port;
mod quirks;
mod requests;
mod server;
mod sessions;
#[cfg(test)]
mod tests;
mod transactions;
mod urgency;

pub use self::authorisation::{Authorisation, Judgement};
pub use self::door::{Door, Origin, TurnedAway, Way};
pub use self::events::{not_allowed, url};
pub use self::port::{Clients, Input};
pub use self::server::Pulsar;
pub use self::sessions::KeySource;
pub use self::urgency::{may_gather, work_of};
