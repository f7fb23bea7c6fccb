//! Kafka's protocol as a lane's third, without I/O. Each lane is one of Kafka's brokers, on its usual port.
//!
//! Nothing is stored in Kafka's format. A connection is an ordinary client of its lane, with a reader for each partition
//! that it fetches and a producer for each that it writes. So every rule and limit of a topic holds for it too.
//!
//! - `server.rs` is the way in. It passes each frame to its `connection.rs`, which answers its *calls* in their order.
//! - `calls/`, `groups/` and `admin/` carry the calls out. Each is a `call.rs`.
//! - `homes/` has the consumer groups of the homes that the lane serves.
//! - `session.rs` is what a connection's calls share: `login.rs`, each `reader.rs` and each `publisher.rs`.
//! - `mailbox.rs` takes what the lane says, and `context.rs` what is to be said to it.
//! - `batches/` converts between Kafka's records and entries.
//! - `bounds.rs` says what one request may ask for, and `pieces.rs` reads a produce that is too large to be held.
//! - `frame.rs`, `brokers.rs`, `names.rs`, `fault.rs` and `port.rs` are plain values.

#![warn(missing_docs)]

mod admin;
mod arrival;
pub mod batches;
mod bounds;
mod brokers;
mod call;
mod calls;
mod connection;
mod context;
mod fault;
mod frame;
mod groups;
mod homes;
mod login;
mod mailbox;
mod names;
mod oldest_batch;
mod pieces;
mod port;
mod publisher;
mod reader;
mod server;
mod session;

pub use self::fault::Fault;
pub use self::frame::{Frame, OFFERED, is_request};
pub use self::port::{AdminRequest, KeySource, Sockets};
pub use self::server::Kafka;
