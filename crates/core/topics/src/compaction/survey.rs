//! The first half of a pass: going over a stretch of the log to learn which of its messages survive.

use std::collections::BTreeMap;
use std::ops::Range;

use message::Batched;
use probe::Bug;

use super::keys::{Key, Keys};
use crate::deduplication::Piece;
use crate::entries::{CachedEntry, Offset, metadata_of};

/// For each key that it has room for, a survey takes in so many entries, and so many messages.
const ENTRIES_PER_KEY: usize = 2;
const MESSAGES_PER_KEY: usize = 64;
/// A chunked message takes as much room as so many keys, and one more for each chunk.
const KEYS_PER_CHUNKED: usize = 3;
/// As many as a topic lets its producers leave unfinished.
const UNFINISHED_MAX: usize = 1024;

#[derive(Debug)]
pub struct Survey {
    start: Offset,
    pub keys: Keys,
    pub keys_max: usize,
    /// For each entry, the number after that of its last message.
    ends: Vec<u32>,
    /// The chunked messages that lack their last chunk, with where the others are. The longest idle is first.
    unfinished: Vec<(Piece, Vec<Offset>)>,
    /// Where the early chunks of each whole message are, by its last.
    chunked: BTreeMap<Offset, Vec<Offset>>,
    chunked_weight: usize,
    /// The size of the largest chunk so far, at which every chunk but a message's last is reckoned.
    chunk_bytes: u32,
}

impl Survey {
    pub fn new(start: Offset, secret: &[u8; 16], keys_max: usize) -> Self {
        Self {
            start,
            keys: Keys::new(secret, keys_max),
            keys_max,
            ends: Vec::new(),
            unfinished: Vec::new(),
            chunked: BTreeMap::new(),
            chunked_weight: 0,
            chunk_bytes: 0,
        }
    }

    /// The entries that it has taken in.
    pub fn offsets(&self) -> Range<Offset> {
        self.start..self.start + self.ends.len() as u64
    }

    pub fn is_full(&self) -> bool {
        self.keys.len() + self.chunked_weight >= self.keys_max
            || self.ends.len() >= ENTRIES_PER_KEY * self.keys_max
            || self.keys.messages() as usize >= MESSAGES_PER_KEY * self.keys_max
    }

    /// Takes in the next entry, which is `None` if nobody may see it. One from before the start counts only as a chunk.
    pub fn take(&mut self, offset: Offset, entry: Option<&CachedEntry>) {
        if let Some(entry) = entry {
            self.count(offset, entry);
        }
        if offset >= self.start {
            self.ends.push(self.keys.messages());
        }
    }

    /// About how many of its bytes survive.
    pub fn surviving_bytes(&self) -> u64 {
        self.keys.surviving_bytes()
    }

    /// The numbers of an entry's messages.
    pub fn numbers_of(&self, offset: Offset) -> Range<u32> {
        let index = (offset - self.start) as usize;
        index.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[index]
    }

    /// The first entry with a key that is deleted in this stretch.
    pub fn first_deleted(&self) -> Option<Offset> {
        let number = self.keys.first_deleted?;
        Some(self.start + self.ends.partition_point(|&end| end <= number) as u64)
    }

    /// Where the other chunks are of the message that ends at `offset`.
    pub fn early_chunks_of(&self, offset: Offset) -> &[Offset] {
        self.chunked.get(&offset).map_or(&[], Vec::as_slice)
    }

    /// The first chunk of a message that has not ended yet.
    pub fn first_unfinished(&self) -> Option<Offset> {
        self.unfinished.iter().map(|(_, places)| places[0]).min()
    }

    fn count(&mut self, offset: Offset, entry: &CachedEntry) {
        let metadata = metadata_of(&entry.body);
        let bytes = entry.body.bytes.len() as u32;
        if let Some(piece) = Piece::of(&metadata) {
            self.chunk_bytes = self.chunk_bytes.max(bytes);
            if let Some(places) = self.follow(piece, offset).filter(|_| offset >= self.start) {
                self.chunked_weight += KEYS_PER_CHUNKED + places.len();
                let early_bytes = self.chunk_bytes.saturating_mul(places.len() as u32);
                self.chunked.insert(offset, places);
                self.keys.push(Key::of(&metadata), false, early_bytes.saturating_add(bytes));
            }
        } else if offset >= self.start {
            let Some(size) = metadata.batch_size else {
                return self.keys.push(Key::of(&metadata), entry.body.is_tombstone(&metadata), bytes);
            };
            let batch = entry.body.fully_uncompressed(&metadata);
            let Some(messages) = batch.as_ref().and_then(|batch| Batched::all_of(batch, size as usize))
            else {
                self.keys.push_unkeyed(true, bytes);
                return;
            };
            let has_one_key = probe::planted(Bug::BatchHasOneKey);
            let weight =
                |message: &Batched| (1 + message.key.map_or(0, <[u8]>::len) + message.value.len()) as u64;
            let total: u64 = messages.iter().map(weight).sum();
            for message in &messages {
                let share = (u64::from(bytes) * weight(message)).div_ceil(total) as u32;
                let key = Key::of_batched(if has_one_key { &messages[0] } else { message });
                self.keys.push(key, message.is_tombstone(&metadata), share);
            }
        }
    }

    /// Counts a chunk. If it completes its message, returns where the others are.
    fn follow(&mut self, piece: Piece, offset: Offset) -> Option<Vec<Offset>> {
        let known = self.unfinished.iter().rposition(|(other, _)| other.is_of(&piece));
        let earlier = known.map(|index| self.unfinished.remove(index).1).filter(|_| piece.index > 0);
        let mut places =
            Some(earlier.unwrap_or_default()).filter(|places| piece.index as usize <= places.len())?;
        if piece.is_last() {
            return Some(places);
        }
        // Otherwise it has been stored twice.
        if piece.index as usize == places.len() {
            places.push(offset);
        }
        if self.unfinished.len() == UNFINISHED_MAX {
            self.unfinished.remove(0);
        }
        self.unfinished.push((piece, places));
        None
    }
}
