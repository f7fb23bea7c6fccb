//! Kafka's record batches, of format 2. They are read and written here, since the library keeps headers in a map.

mod codecs;
mod incoming;
mod outgoing;
mod varint;

pub use self::incoming::Incoming;
pub(crate) use self::incoming::too_large;
pub use self::outgoing::{Outgoing, Record};
pub use self::varint::visit_headers;

const MAGIC: u8 = 2;
/// What comes before a batch's first record.
const HEADER_BYTES: usize = 61;
/// Its length counts from here on.
const LENGTH_END: usize = 12;
/// And its checksum covers all from here on.
const CHECKSUM_END: usize = 21;
