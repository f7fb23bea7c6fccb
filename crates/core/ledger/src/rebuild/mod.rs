//! The rules by which a lost metadata store is rebuilt from what the storage nodes hold.
//!
//! A node answers a [`Survey`] only in a run that has no store, and so takes no append and deletes nothing. That fences
//! every old owner, and keeps each answer true until the rebuild is over. Whatever was confirmed is on Qa disks, so the
//! nodes that answer have each shard's newest confirmed [contents](crate::contents), and every acknowledged change of the
//! [catalogue](crate::catalogue_copy).
//!
//! A rebuild decides no ledger's end. It takes those of closed generations from the contents, and leaves the newest
//! generation open, for an ordinary takeover to recover.

mod attendance;
mod doubt;
mod seating;
mod shard;
mod survey;

pub use self::attendance::Attendance;
pub use self::doubt::Doubt;
pub use self::seating::{reseat_closed, reseat_open};
pub use self::shard::{RebuiltShard, ShardSurvey};
pub use self::survey::{Finding, Holding, Holdings, Overview, Survey};
