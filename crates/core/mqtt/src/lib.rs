//! MQTT 3.1.1 and 5 above a [`lane::Lane`], without I/O.
//!
//! Every lane plays three parts, which speak to each other only by the [notes](topics::devices) of `letters.rs`.
//!
//! - `edge/` has the connections. It stores nothing, and asks again until it is answered, so a device does not notice
//!   that a shard has moved.
//! - `home/` decides which connection has a session, and when a will is published.
//! - `owner/` publishes and consumes for the guests of the lane's topics, as an ordinary client of that lane.
//!
//! `names.rs` and `entries.rs` say how MQTT's names and messages appear to Pulsar's clients. See `journal/mqtt.md`.

#![warn(missing_docs)]

mod edge;
mod entries;
mod home;
mod letters;
mod memory;
mod names;
mod owner;
mod packets;
mod port;
mod retry;
mod server;
mod stream;

pub use self::packets::{Frame, password_of};
pub use self::port::{Devices, KeySource, Mover};
pub use self::server::Mqtt;
