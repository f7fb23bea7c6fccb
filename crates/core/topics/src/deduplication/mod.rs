//! Telling a client's resend from a new message.
//!
//! A send is dropped only if the same bytes are already stored under its producer's name. Sequence numbers
//! prove nothing, since applications may choose them, so they count only where a policy asks for Pulsar's rule.
//! Even then it spares what a client has numbered out of order by itself, for which see `quirks/own_count.rs`.
//!
//! Each name has a history: the fingerprints of those entries whose receipts its client may not have read.
//! Clients resend in the order in which they first sent, before anything new. So the first sends of an
//! attachment are looked for in the history, each further on than the last, and the first that is not there ends
//! the comparing. Two clients also repeat sends within one attachment, for which see [`quirks`]. The end of Pulsar's rule can disturb
//! that order, for which see `dropped_repeats.rs`.
//!
//! Nothing recent is forgotten to make room, because the resend would be stored twice. A fingerprint goes when the client
//! shows that it has read the receipt, by answering a later ping or by closing for good. A name follows its producer
//! if it has no fingerprints and Pulsar's rule is off. Time bounds the rest, as `memory.rs` says.
//! When memory is short, new producers are
//! refused like any new demand, and a producer with many unread receipts must read them before it sends more.
//!
//! Only confirmed entries are in a history, because a takeover may lose the others. That suffices: a producer's
//! attach is answered only once everything that the name's earlier producers sent is confirmed.
//!
//! A name's life goes through `holding.rs`, `judge.rs`, `receipts.rs` and `forgetting.rs`, and to the next owner through
//! `saved.rs` and `replay.rs`.

mod dropped_repeats;
mod fingerprint;
mod forgetting;
mod history;
mod holding;
mod judge;
mod memory;
mod name;
mod name_table;
mod names;
mod naming;
mod numbers;
mod piece;
mod quirk_hooks;
mod quirks;
mod receipts;
mod replay;
mod review;
mod saved;
mod session;
mod tally;
#[cfg(test)]
mod tests;
mod verdict;

pub use self::fingerprint::HashKey;
pub use self::forgetting::Leftovers;
pub use self::memory::Memory;
pub use self::name::NameId;
pub use self::names::Names;
pub use self::naming::Naming;
pub use self::piece::Piece;
pub use self::review::Elapsed;
pub use self::verdict::{Stamp, Verdict};

/// What makes a send a duplicate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rule {
    /// It is a resend of bytes that are stored.
    #[default]
    Bytes,
    /// That, or Pulsar's rule: its sequence number is not above the highest that is stored under its name.
    BytesOrNumber,
}
