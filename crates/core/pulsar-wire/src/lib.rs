//! The Pulsar binary protocol, for brokers and for clients, without I/O.
//!
//! [`decode`] turns bytes from a socket into a [`Frame`], and [`encode`] does the reverse. No input
//! makes either panic, and the commands on a message's path allocate nothing but the message's
//! [`Body`](message::Body) and an ack's list of ids. Every field that asks for something is declared, so that it is
//! either acted on or [refused](Command::refuse_options). The others are skipped, as protobuf allows.

#![warn(missing_docs)]

mod command;
mod commands;
mod error;
mod frame;
mod frequent;
mod head;
mod options;
mod request;

pub use command::{Command, refuse_unsupported};
pub use commands::*;
pub use error::{COMMAND_BYTES_MAX, COMMAND_ITEMS_MAX, DecodeError};
pub use frame::{Frame, decode, encode, encode_head};
pub use options::{PROPERTY_BYTES_MAX, UnsupportedOption};
pub use request::{decode_request, frame_length};

/// The newest protocol version spoken here. A connection uses the lower of its two sides' versions.
pub const PROTOCOL_VERSION: i32 = 21;

/// How the client version begins when a broker connects, to pass on what was published over HTTP.
pub const HTTP_RELAY: &str = "ledgerline-http-";

/// The largest payload that stock clients send unless [`Connected`] names another limit.
pub const DEFAULT_MAX_MESSAGE_SIZE: usize = 5 << 20;

/// What a frame may take beyond the largest payload, for its command and metadata.
pub const FRAME_ALLOWANCE: usize = 10 << 10;

/// The `max_frame` for [`decode`] that goes with [`DEFAULT_MAX_MESSAGE_SIZE`].
pub const DEFAULT_MAX_FRAME: usize = DEFAULT_MAX_MESSAGE_SIZE + FRAME_ALLOWANCE;

// A message begins with the size of its metadata, highest byte first. See `journal/entry-kinds.md`.
const _: () = assert!(
    DEFAULT_MAX_FRAME < 1 << 24,
    "a message's first byte is zero, which leaves the rest for other kinds"
);

/// The request id of a [`CloseProducer`] or [`CloseConsumer`] that the broker sends unasked.
pub const NO_REQUEST: u64 = u64::MAX;
