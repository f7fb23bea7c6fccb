//! The entries of routing's compacted topic, which has a judge of its own.

use bytes::Bytes;
use message::Metadata;
use topics::stored::SavedBlock;

use crate::host::Host;
use crate::routing::DEPOT;

/// Whether an entry is a block of a table.
pub fn is_block(entry: &Bytes) -> bool {
    Metadata::of_body(entry).is_ok_and(|metadata| metadata.marker_type == Some(SavedBlock::MARKER))
}

/// Whether it is that, or one of the depot's. Retention may keep those for good.
pub fn is_compacted(entry: &Bytes) -> bool {
    let depot = Host::Client(DEPOT).to_string();
    is_block(entry) || Metadata::of_body(entry).is_ok_and(|metadata| metadata.producer_name.ends_with(&depot))
}
