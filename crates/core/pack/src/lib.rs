//! How closed generations lie in a bucket. [`ledger::archive`] says when they go there.
//!
//! A generation is some *packs* of compressed blocks, and one *head* that says where each entry is. No object is changed
//! once it is whole, and every byte is under a checksum that the head binds to its place. So a missing, damaged or
//! misplaced object can make a read fail, but never make it skip an entry or return another.
//!
//! The [`Bucket`] is a trait, so the simulator runs all of this under faults.

#![warn(missing_docs)]

mod ahead;
mod archive;
pub mod backups;
mod block;
mod bucket;
mod cache;
pub mod copies;
mod error;
pub mod expiry;
mod head;
pub mod identity;
mod layout;
mod memory;
mod merge;
pub mod names;
pub mod object;
mod places;
mod read;
pub mod scrub;
mod serve;
mod sorted_head;
mod verify;
mod write;

pub use archive::{Archive, Settings};
pub use bucket::Bucket;
pub use error::Error;
pub use head::Head;
pub use memory::MemoryBucket;
pub use verify::{Damage, Depth};
