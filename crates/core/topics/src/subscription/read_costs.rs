//! What a subscription's read takes of the lane's read budget, and of its background window.

use ledger::protocol::Span;

use crate::entries::CachedEntry;

/// A reader that is further behind than this reads in the background.
pub const TAIL_BYTES: u64 = 128 << 10;
/// However little a read brings, asking for it and answering it weigh as much as this many bytes.
pub const READ_WEIGHT: u64 = 4 << 10;

/// How many entries a read is likely to bring.
pub fn likely_entries(span: &Span, mean_bytes: u64) -> u64 {
    (span.entries.end - span.entries.start).min(u64::from(span.bytes_max) / mean_bytes)
}

/// What a read is charged until it is answered. A tiny entry takes several times its size in a window.
pub fn reservation(span: &Span, mean_bytes: u64) -> u32 {
    let overhead = likely_entries(span, mean_bytes) * size_of::<CachedEntry>() as u64;
    span.bytes_max.saturating_add(u32::try_from(overhead).unwrap_or(u32::MAX))
}
