//! Restore points in a bucket, and restoring a cluster from one.
//!
//! The archive has the entries. A *restore point* adds what the metadata store would say of them: a [cut](ledger::cut) of
//! each shard, and the catalogue. One broker, the *keeper*, takes the cuts in a [beat](lane::beat) and writes them in a
//! [`Series`]. Its [`Publisher`] marks a point as usable once the archive has all that it names. A [`Restore`] fills a new
//! cluster's store from a point, and copies only the few entries that the point encloses.
//!
//! Nothing here has a clock or a socket, so the simulator runs it. Two keepers at once do no harm. See `journal/backup.md`.

#![warn(missing_docs)]

mod enclosed;
mod error;
mod examine;
mod far;
mod piece;
mod point;
mod publisher;
mod restore;
mod series;
mod signature;
pub mod succession;

pub use error::Error;
pub use examine::{EXAMINED_BYTES, Findings, examine_history};
pub use far::{FarNode, FarPoints, FarRack};
pub use point::Point;
pub use publisher::{Published, Publisher};
pub use restore::{Order, Restore};
pub use series::{Beat, Series, Spoilt};
pub use signature::{Signature, notice_lost_ends, sign};
