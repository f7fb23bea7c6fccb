//! Backups, in the seeds that have both a bucket and a billing service.

mod far;
mod keeper;
mod rehearsal;
mod state;

pub use self::state::{Backup, Step};
