//! The state ledger: topic names, cursors and producers' names and fingerprints.
//!
//! It is a sequence of *commits*, each a list of [`Record`](crate::stored::Record)s: either the changes since the last one,
//! or a snapshot of everything. A commit may span entries, and counts only if all of them are there.
//! Records refer only to confirmed entries, because recovery may keep a state entry and yet drop a
//! topic's entry that was appended before it.

mod audit;
mod feed;
mod format;
mod loader;
mod parts;
mod record;
mod replay;
mod salvage;
mod salvaged_transactions;
mod saved;
mod snapshot;
mod write;
mod writer;

pub use self::format::StateError;
pub use self::loader::Loader;
pub use self::salvage::LostTopicNamer;
pub use self::writer::Writer;
