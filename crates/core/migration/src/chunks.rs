//! Putting chunked messages together.
//!
//! Pulsar delivers chunks as they were stored: mixed with other messages, repeated after a resend, and some of them never
//! completed. Ledgerline delivers each whole message at the place of its last chunk. A migration takes the second view on
//! both, so that the two servers have the same messages in the same order.

use std::collections::BTreeMap;

use crate::entry::{Entry, Id};
use crate::error::Result;

pub enum Assembled {
    /// All the entries of one message, in order.
    Whole(Vec<Entry>),
    /// A last chunk, whose earlier ones have not all come.
    Headless(Entry),
    /// The entry ends no message.
    Pending,
}

pub struct Assembly {
    /// By uuid, with the count of entries at which each last grew.
    open: BTreeMap<Vec<u8>, (Vec<Entry>, u64)>,
    count: u64,
    /// A message whose next chunk has not come in so many entries is given up.
    gap_max: u64,
}

impl Assembly {
    pub fn new(gap_max: u64) -> Self {
        Self { open: BTreeMap::new(), count: 0, gap_max }
    }

    pub fn take(&mut self, entry: Entry) -> Result<Assembled> {
        self.count += 1;
        if self.count.is_multiple_of(self.gap_max) {
            self.open.retain(|_, (_, grown)| self.count - *grown < self.gap_max);
        }
        let Some(chunk) = entry.metadata()?.chunk else { return Ok(Assembled::Whole(vec![entry])) };
        let (uuid, index, is_last) = (chunk.uuid.to_vec(), chunk.index as usize, chunk.is_last());
        let mut earlier = self.open.remove(&uuid).unwrap_or_default().0;
        // A resend starts at an earlier chunk, and so does a new message that reuses the uuid.
        earlier.truncate(index);
        if earlier.len() < index {
            return Ok(if is_last { Assembled::Headless(entry) } else { Assembled::Pending });
        }
        earlier.push(entry);
        if is_last {
            return Ok(Assembled::Whole(earlier));
        }
        self.open.insert(uuid, (earlier, self.count));
        Ok(Assembled::Pending)
    }

    /// The first chunk of the oldest message that is incomplete and has not been still for too long.
    pub fn oldest(&self) -> Option<Id> {
        let is_recent = |grown: u64| self.count - grown < self.gap_max;
        self.open.values().filter(|(_, grown)| is_recent(*grown)).map(|(entries, _)| entries[0].id).min()
    }
}
