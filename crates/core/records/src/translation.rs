//! From a source's numbers for schemas to its feed's, as a list that owners are told and store.
//!
//! It has the feed's number for each of the source's own versions, and the source numbers the feed's on from those. If either
//! does not begin at zero, a mark and their two first numbers precede that.

use crate::SchemaVersion;

/// The number for a version that has been retired. No feed has it.
pub const RETIRED: u32 = u32::MAX;
const MARK: u32 = u32::MAX - 1;

/// The list for a source whose own versions begin at `own_start`, in a feed whose versions begin at `feed_start`.
pub fn list(own_start: SchemaVersion, feed_start: SchemaVersion, numbers: Vec<u32>) -> Vec<u32> {
    if own_start == 0 && feed_start == 0 {
        return numbers;
    }
    [vec![MARK, own_start as u32, feed_start as u32], numbers].concat()
}

/// The feed's number for one of the source's.
#[inline]
pub fn translate(list: &[u32], version: SchemaVersion) -> SchemaVersion {
    let (own_start, feed_start, numbers) = match list {
        [MARK, own_start, feed_start, numbers @ ..] => (*own_start, *feed_start, numbers),
        numbers => (0, 0, numbers),
    };
    let Some(place) = version.checked_sub(own_start.into()) else { return RETIRED.into() };
    match place.checked_sub(numbers.len() as u64) {
        Some(in_feed) => in_feed.saturating_add(feed_start.into()),
        None => numbers[place as usize].into(),
    }
}
