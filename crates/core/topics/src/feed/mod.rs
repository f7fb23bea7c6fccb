//! What a shard keeps for a feed.
//!
//! The feed's partition is a topic with a ledger of its own, so its IDs, cursors and acks are those of any topic. But its
//! entries are *pointers* to those of its *sources*, the shard's topics whose names it covers. **Each entry that a source
//! has had since it joined has exactly one pointer, and each source's pointers are in its own order.**
//! `operations/feed/` keeps that true, and `journal/feeds.md` has the reasons.

mod partition;
mod pointer;
mod resolution;
mod source;
mod translation;

pub use self::partition::FeedPartition;
pub use self::resolution::{Resolution, Slot};
pub use self::source::Source;
pub use self::translation::Translation;
