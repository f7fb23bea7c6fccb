//! What a node keeps in memory of a generation that is being written.
//!
//! Every entry that the node has taken is in the buffer or in the generation's file, and for a moment
//! in both: a chunk stays readable here until its write is over.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledger::protocol::Span;
use ledger::{Entry, EntryId, Extent, LedgerId, Payload};

use crate::archive::{Answer, Chunk, Tail};
use crate::journal::{BatchNumber, SegmentId};

/// What an entry costs in memory beside its payload.
const ENTRY_OVERHEAD: u64 = 64;

#[derive(Debug)]
pub(crate) struct Buffer {
    ledgers: BTreeMap<LedgerId, Ledger>,
    /// The chunk that is being written.
    frozen: Option<Arc<Chunk>>,
    /// The generation had no file when the buffer was made, so the buffer knows all that the file holds.
    knows_file: bool,
    /// The cost of the entries that are not frozen.
    pub bytes: u64,
    /// The first segment with an entry that no sync of the file covers or is about to cover.
    pub pin: Option<SegmentId>,
    /// The batch that makes the latest entry durable.
    pub last_batch: BatchNumber,
}

#[derive(Debug, Default)]
struct Ledger {
    /// Sorted, without duplicates, and maybe with holes.
    entries: Vec<Entry>,
    mark: Extent,
    mark_is_written: bool,
    /// No entry from this one on has left `entries`.
    written_end: EntryId,
}

pub(crate) fn cost(entry: &Entry) -> u64 {
    entry.payload.bytes.len() as u64 + ENTRY_OVERHEAD
}

impl Buffer {
    pub fn new(knows_file: bool) -> Self {
        let last_batch = BatchNumber::default();
        Self { ledgers: BTreeMap::new(), frozen: None, knows_file, bytes: 0, pin: None, last_batch }
    }

    pub fn insert(&mut self, entry: Entry) {
        let entries = &mut self.ledgers.entry(entry.ledger).or_default().entries;
        let place = match entries.last() {
            Some(last) if last.id >= entry.id => entries.binary_search_by_key(&entry.id, |held| held.id),
            _ => Err(entries.len()),
        };
        if let Err(index) = place {
            self.bytes += cost(&entry);
            entries.insert(index, entry);
        }
    }

    pub fn raise_mark(&mut self, ledger: LedgerId, mark: Extent) {
        let ledger = self.ledgers.entry(ledger).or_default();
        if mark > ledger.mark {
            ledger.mark = mark;
            ledger.mark_is_written = false;
        }
    }

    /// Nothing would be lost with it but marks.
    pub fn is_clean(&self) -> bool {
        self.pin.is_none() && self.frozen.is_none()
    }

    /// Moves the entries into a chunk, to be written.
    pub fn freeze(&mut self) -> Arc<Chunk> {
        assert!(self.frozen.is_none(), "one flush at a time");
        let mut chunk = Chunk::default();
        for (&id, ledger) in &mut self.ledgers {
            if let Some(last) = ledger.entries.last() {
                ledger.written_end = ledger.written_end.max(last.id.saturating_add(1));
                chunk.ledgers.insert(id, std::mem::take(&mut ledger.entries));
            }
            if !std::mem::replace(&mut ledger.mark_is_written, true) {
                chunk.marks.push((id, ledger.mark));
            }
        }
        self.bytes = 0;
        self.frozen.insert(Arc::new(chunk)).clone()
    }

    /// Lets go of `chunk`, or takes its entries back if it was not written. Returns false if it is a
    /// stranger, as when the generation was dropped and came back meanwhile.
    pub fn thaw(&mut self, chunk: &Arc<Chunk>, is_written: bool) -> bool {
        if self.frozen.take_if(|frozen| Arc::ptr_eq(frozen, chunk)).is_none() {
            return false;
        }
        if !is_written {
            let newer: Vec<_> =
                self.ledgers.values_mut().flat_map(|ledger| ledger.entries.drain(..)).collect();
            self.bytes = 0;
            chunk.ledgers.values().flatten().cloned().chain(newer).for_each(|entry| self.insert(entry));
            self.ledgers.values_mut().for_each(|ledger| ledger.mark_is_written = false);
        }
        true
    }

    /// The start of the span, as far as it is in memory.
    pub fn read(&self, span: &Span) -> Vec<Payload> {
        let mut answer = Answer::new(span);
        while let Some(next) = answer.next() {
            let from_next = self.lists(span.ledger).into_iter().find_map(|entries| {
                entries.binary_search_by_key(&next, |entry| entry.id).ok().map(|index| &entries[index..])
            });
            let Some(entries) = from_next else { break };
            answer.extend(entries.iter().cloned());
        }
        answer.payloads
    }

    /// The marks, and the entries at or above them, that are in memory.
    pub fn tail(&self) -> Tail {
        let mut tail = Tail::default();
        for (&id, ledger) in &self.ledgers {
            tail.raise_mark(id, ledger.mark);
            for entries in self.lists(id) {
                let first = entries.partition_point(|entry| entry.id < ledger.mark.entries);
                tail.extend(entries[first..].iter().cloned());
            }
        }
        tail
    }

    /// Whether the file can add nothing to [`Buffer::tail`].
    pub fn has_whole_tail(&self) -> bool {
        self.knows_file && self.ledgers.values().all(|ledger| ledger.written_end <= ledger.mark.entries)
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.ledgers.keys().flat_map(|&ledger| self.lists(ledger)).flatten()
    }

    fn lists(&self, ledger: LedgerId) -> [&[Entry]; 2] {
        let frozen = self.frozen.as_ref().and_then(|chunk| chunk.ledgers.get(&ledger));
        let newer = self.ledgers.get(&ledger).map(|ledger| &ledger.entries);
        [frozen, newer].map(|entries| entries.map_or(&[][..], Vec::as_slice))
    }
}
