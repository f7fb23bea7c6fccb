//! Finding out, before anything is written, whether another build's files are in the directory.
//!
//! The identity file names the format of the whole directory, so it refuses most such builds by itself. These
//! checks are for a directory that has lost that file, or whose files were brought together by hand.

use ledger::ClusterId;

use crate::identity::Identity;
use crate::journal::{self, SegmentId};
use crate::{Disk, OpenError, store, watermarks};

/// Fails if a file is intact and unreadable. It changes nothing.
pub(super) fn check_format(
    disk: &dyn Disk,
    cluster: ClusterId,
    listing: &[(String, u64)],
) -> Result<(), OpenError> {
    let has_identity = Identity::read(disk)?.is_some();
    for (name, length) in listing {
        watermarks::check_format(disk, cluster, name, *length)?;
        if let Some(segment) = SegmentId::parse(name) {
            journal::check_format(disk, cluster, segment, *length)?;
        } else if !has_identity {
            // There may be millions of these files, so an ordinary start does not open them.
            store::check_format(disk, cluster, name, *length)?;
        }
    }
    Ok(())
}
