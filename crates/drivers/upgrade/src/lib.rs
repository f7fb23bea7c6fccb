//! Converts what version 2 of the formats has stored. Only the command line may use this crate.
//!
//! It moves no message: state entries, journals and generations' files name their own versions, and stay readable. What
//! it converts is the metadata, record by record and in place. It can be killed at any step and run again, and until
//! its last step no build serves the store. `journal/upgrade-to-format-3.md` has the reasons.

#![warn(missing_docs)]

mod conversion;
mod files;
mod store;
mod version_2;

use std::io;
use std::path::PathBuf;

pub use files::{member_directory, standalone};
pub use store::records;

/// Why an upgrade has stopped. It can always be run again.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The metadata store has failed, or holds a version that cannot be converted.
    #[error(transparent)]
    Metadata(#[from] metadata::Fatal),
    /// A file cannot be read or written.
    #[error("cannot upgrade {0}: {1}")]
    File(PathBuf, io::Error),
}
