//! [Where](metadata::place) a node's files lie.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// The directory's time of birth, which no copy keeps, or its inode on a file system that has no such times.
pub fn of(directory: &Path) -> std::io::Result<u64> {
    let facts = directory.metadata()?;
    let birth = facts.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
    Ok(birth.filter(|birth| !birth.is_zero()).map_or(facts.ino(), |birth| birth.as_nanos() as u64))
}
