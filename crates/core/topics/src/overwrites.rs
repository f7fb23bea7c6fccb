//! Which entries beyond the stable end have the key of an earlier one that was undecided.
//!
//! A view that starts at the latest gets the open transactions' messages. If it left out a later message with one of their
//! keys, it would keep a wrong value for good. So once this exists, it must be told of every entry.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use message::{Batched, Body};
use siphasher::sip::SipHasher13;

use crate::entries::{Offset, metadata_of};
use crate::stored::TransactionRecord;

/// Beyond so many keys, the oldest entries are forgotten.
const KEYS_MAX: usize = 1 << 14;
const KEY_BYTES: usize = 64;

/// Two keys with one hash would only cost a view a message too many. These are saved, so the function must stay.
type KeyHash = u64;

#[derive(Debug, Default)]
pub struct Overwrites {
    /// It knows nothing of earlier entries.
    start: Offset,
    /// In order, the keys of the transactions' entries, and of those that share a key with an earlier one here.
    keys: VecDeque<(Offset, KeyHash)>,
    /// The last of those entries for each key.
    last: BTreeMap<KeyHash, Offset>,
}

impl Overwrites {
    /// Takes in the next entry, and returns what must be saved. If its keys cannot be known, or take more than `room`, it
    /// begins anew after that. So it does if the entry `is_closed` to it.
    pub fn note(
        &mut self,
        offset: Offset,
        body: &Body,
        is_closed: bool,
        room: usize,
    ) -> Option<TransactionRecord> {
        let is_in_transaction = metadata_of(body).transaction.is_some();
        if !is_in_transaction && self.keys.is_empty() {
            return None;
        }
        match (!is_closed).then(|| keys_of(body)).flatten() {
            Some(keys) if !keys.iter().any(|key| is_in_transaction || self.last.contains_key(key)) => None,
            Some(keys) if keys.len() <= KEYS_MAX.min(room / KEY_BYTES) => {
                self.add(offset, &keys);
                Some(TransactionRecord::Keys(offset, keys))
            }
            Some(_) | None => {
                self.forget_before(offset + 1);
                Some(TransactionRecord::KeysFrom(offset + 1))
            }
        }
    }

    /// Does nothing if it has had that entry.
    pub fn add(&mut self, offset: Offset, keys: &[KeyHash]) {
        if offset < self.keys.back().map_or(self.start, |&(last, _)| last + 1) {
            return;
        }
        self.keys.extend(keys.iter().map(|&key| (offset, key)));
        self.last.extend(keys.iter().map(|&key| (key, offset)));
        if let Some(excess) = self.keys.len().checked_sub(KEYS_MAX + 1) {
            self.forget_before(self.keys[excess].0 + 1);
        }
    }

    pub fn forget_before(&mut self, start: Offset) {
        self.start = self.start.max(start);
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
        if start < self.start {
            return None;
        }
        let is_in_gap = |offset| {
            gaps.get(gaps.partition_point(|gap| gap.end <= offset)).is_some_and(|gap| gap.contains(&offset))
        };
        let (mut held, mut overwriting) = (BTreeSet::new(), Vec::new());
        for (offset, keys) in self.entries().filter(|&(offset, _)| offset >= start) {
            if is_in_gap(offset) {
                if !keys.iter().any(|key| held.contains(key)) {
                    continue;
                }
                overwriting.push(offset);
            }
            held.extend(keys);
        }
        Some(overwriting)
    }

    fn entries(&self) -> impl Iterator<Item = (Offset, Vec<KeyHash>)> {
        let mut rest = self.keys.iter().peekable();
        std::iter::from_fn(move || {
            let offset = rest.peek()?.0;
            let keys = std::iter::from_fn(|| rest.next_if(|next| next.0 == offset)).map(|&(_, key)| key);
            Some((offset, keys.collect()))
        })
    }

    /// All of it, for a snapshot.
    pub fn save(&self) -> impl Iterator<Item = TransactionRecord> {
        let entries = self.entries().map(|(offset, keys)| TransactionRecord::Keys(offset, keys));
        std::iter::once(TransactionRecord::KeysFrom(self.start)).chain(entries)
    }

    /// What it costs in its namespace's budget.
    pub fn bytes(&self) -> usize {
        self.keys.len() * KEY_BYTES
    }
}

/// `None` if it is a batch that cannot be looked into.
fn keys_of(body: &Body) -> Option<Vec<KeyHash>> {
    let hash = |key: &[u8]| SipHasher13::new().hash(key);
    let metadata = metadata_of(body);
    let Some(size) = metadata.batch_size else {
        return Some(Vec::from_iter(metadata.partition_key.map(hash)));
    };
    let batch = body.uncompressed(&metadata)?;
    Some(Batched::all_of(&batch, size as usize)?.iter().filter_map(|message| message.key).map(hash).collect())
}
