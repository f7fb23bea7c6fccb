//! Moving one topic, with the exact acks of its subscriptions, between two servers that speak Pulsar's protocol.
//!
//! Each step is a plain procedure over a [`Server`], which the command implements with sockets and the tests with memory.
//! A step keeps nothing of its own: it reads from the two servers how far it had got. So it may stop at any call.
//!
//! What must stay true, with `journal/migration.md` for the reasons:
//!
//! - The source is only read.
//! - The target has each message once and in order, and that is checked by reading it back.
//! - A message is acked on the target only if it is acked on the source, and no subscription is ever moved back.
//! - Silence proves nothing. A reading ends at an ID or at a count that the server has given, or it fails.

#![warn(missing_docs)]

mod acks;
mod chunks;
mod copy;
mod entry;
mod error;
mod finish;
mod handover;
mod leg;
mod listing;
mod reading;
mod schemas;
mod search;
mod server;
mod stamp;
mod tip;

pub use acks::Surplus;
pub use copy::{Copied, Tuning, copy};
pub use entry::{Bits, Entry, Id};
pub use error::{Error, Result};
pub use finish::{Moved, Snapshot, finish};
pub use handover::{has_stragglers, tidy};
pub use leg::{Leg, Start};
pub use server::{Consumer, Cursor, Ends, Kind, Producer, Server, Stats, Subscription};
pub use tip::BOOKMARK;
