//! Which entries beyond the stable end have the key of an earlier one that was undecided.
//!
//! A view that starts at the latest gets the open transactions' messages. If it left out a later message with one of their
//! keys, it would keep a wrong value for good. This is not saved, so it knows only the entries that this owner has confirmed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use message::Batched;
use siphasher::sip::SipHasher13;

use crate::entries::{CachedEntry, Offset, metadata_of};

/// Beyond so many keys, the oldest entries are forgotten.
const KEYS_MAX: usize = 1 << 14;
const KEY_BYTES: usize = 64;

/// Two keys with one hash would only cost a view a message too many.
type KeyHash = u64;

#[derive(Debug, Default)]
pub struct Overwrites {
    /// The entries that it has seen, and not forgotten.
    known: Range<Offset>,
    /// In order, the keys of the transactions' entries, and of those that share a key with an earlier one here.
    keys: VecDeque<(Offset, KeyHash)>,
    /// The last of those entries for each key.
    last: BTreeMap<KeyHash, Offset>,
}

impl Overwrites {
    /// Takes in an entry that has just been confirmed. It is left out if that takes more than `room`.
    pub fn note(&mut self, offset: Offset, entry: &CachedEntry, room: usize) {
        let Some(keys) = keys_of(entry) else { return };
        let matters = entry.summary.has_transaction || keys.iter().any(|key| self.last.contains_key(key));
        if matters && keys.len() * KEY_BYTES > room {
            return;
        }
        if offset != self.known.end {
            *self = Self { known: offset..offset, ..Self::default() };
        }
        self.known.end += 1;
        if matters {
            self.keys.extend(keys.iter().map(|&key| (offset, key)));
            self.last.extend(keys.iter().map(|&key| (key, offset)));
        }
        if let Some(excess) = self.keys.len().checked_sub(KEYS_MAX + 1) {
            self.forget_before(self.keys[excess].0 + 1);
        }
    }

    pub fn forget_before(&mut self, start: Offset) {
        self.known.start = start.clamp(self.known.start, self.known.end);
        while let Some((offset, key)) = self.keys.pop_front_if(|(offset, _)| *offset < start) {
            if self.last.get(&key) == Some(&offset) {
                self.last.remove(&key);
            }
        }
        if self.keys.len() < self.keys.capacity() / 4 {
            self.keys.shrink_to(2 * self.keys.len());
        }
    }

    /// The entries in these `gaps` that overwrite what a view from `start` on gets, in order. `None` if that is not known.
    pub fn among(&self, start: Offset, gaps: &[Range<Offset>]) -> Option<Vec<Offset>> {
        if start < self.known.start || self.known.end < gaps.last()?.end {
            return None;
        }
        let is_in_gap = |offset| {
            gaps.get(gaps.partition_point(|gap| gap.end <= offset)).is_some_and(|gap| gap.contains(&offset))
        };
        let keys = Vec::from_iter(self.keys.iter().copied().filter(|&(offset, _)| offset >= start));
        let (mut held, mut overwriting) = (BTreeSet::new(), Vec::new());
        for entry in keys.chunk_by(|one, next| one.0 == next.0) {
            let offset = entry[0].0;
            if is_in_gap(offset) {
                if !entry.iter().any(|(_, key)| held.contains(key)) {
                    continue;
                }
                overwriting.push(offset);
            }
            held.extend(entry.iter().map(|&(_, key)| key));
        }
        Some(overwriting)
    }

    /// What it costs in its namespace's budget.
    pub fn bytes(&self) -> usize {
        self.keys.len() * KEY_BYTES
    }
}

/// `None` if it is a batch that cannot be looked into.
fn keys_of(entry: &CachedEntry) -> Option<Vec<KeyHash>> {
    let hash = |key: &[u8]| SipHasher13::new().hash(key);
    let metadata = metadata_of(&entry.body);
    let Some(size) = metadata.batch_size else {
        return Some(Vec::from_iter(metadata.partition_key.map(hash)));
    };
    let batch = entry.body.uncompressed(&metadata)?;
    Some(Batched::all_of(&batch, size as usize)?.iter().filter_map(|message| message.key).map(hash).collect())
}
