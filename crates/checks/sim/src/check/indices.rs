//! The index that a broker may add to an entry, taken off again so that the entry can be compared with what was sent.

use bytes::Bytes;
use message::{Body, Metadata};

/// No simulated producer writes an index of its own. An entry that does not match its checksum is left as it is.
pub fn as_sent(stored: Body) -> Body {
    let has_index = stored.metadata().is_ok_and(|metadata| metadata.index().is_some());
    if has_index && stored == Body::new(stored.bytes.clone()) { stored.without_index() } else { stored }
}

/// The same for bare bytes.
pub fn bytes_as_sent(stored: &Bytes) -> Bytes {
    as_sent(Body::new(stored.clone())).bytes
}

/// Whether an entry's indices all come after those of the one before it, if both have any.
pub fn follows(earlier: &Metadata, later: &Metadata) -> bool {
    let both = earlier.index().zip(later.index());
    both.is_none_or(|(first, second)| first + u64::from(earlier.indices()) <= second)
}
