//! What a node keeps in memory of a generation that is being written.
//!
//! Every entry that the node has taken is in the buffer or in the generation's file, and for a moment
//! in both: a chunk stays readable here until its write is over.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledger::protocol::{EntryKey, Span};
use ledger::{EntryId, EntryRef, Extent, LedgerId, Payload};

use crate::journal::{BatchNumber, SegmentId};
use crate::store::archive::{Chunk, SpanRead, Tail};
use crate::store::arena::{Arena, Slot};

#[derive(Debug, Default)]
pub(crate) struct Buffer {
    arena: Arena,
    /// The chunk that is being written.
    frozen: Option<Arc<Chunk>>,
    ledgers: BTreeMap<LedgerId, Ledger>,
    /// The generation had a file before it had this buffer.
    is_partial: bool,
    /// The cost of the entries that are not frozen.
    pub bytes: u64,
    /// The cost of the entries taken since the buffer was pinned.
    pub pinned_bytes: u64,
    /// The first segment with an entry that no sync of the file covers or is about to cover.
    pub pin: Option<SegmentId>,
    /// The batch that makes the latest entry durable.
    pub last_batch: BatchNumber,
}

#[derive(Debug, Default)]
struct Ledger {
    confirmed_end: Extent,
    is_unwritten: bool,
    /// No entry from this one on has been frozen.
    frozen_end: EntryId,
}

impl Buffer {
    pub fn new(has_file: bool) -> Self {
        Self { is_partial: has_file, ..Self::default() }
    }

    pub fn insert(&mut self, entry: EntryRef) {
        self.bytes += Arena::cost(&entry);
        self.pinned_bytes += Arena::cost(&entry);
        self.arena.push(entry);
    }

    pub fn raise_confirmed_end(&mut self, ledger: LedgerId, confirmed_end: Extent) {
        let ledger = self.ledgers.entry(ledger).or_default();
        if confirmed_end > ledger.confirmed_end {
            ledger.confirmed_end = confirmed_end;
            ledger.is_unwritten = true;
        }
    }

    /// Whether all its entries are in the file, so that dropping it would lose only confirmed ends.
    pub fn is_clean(&self) -> bool {
        self.pin.is_none() && self.frozen.is_none()
    }

    /// Moves the entries into a chunk, to be written.
    pub fn freeze(&mut self) -> Arc<Chunk> {
        assert!(self.frozen.is_none(), "one flush at a time");
        for slot in self.arena.slots() {
            let ledger = self.ledgers.entry(slot.ledger).or_default();
            ledger.frozen_end = ledger.frozen_end.max(slot.id.saturating_add(1));
        }
        let news = |(&id, ledger): (&LedgerId, &mut Ledger)| {
            std::mem::take(&mut ledger.is_unwritten).then_some((id, ledger.confirmed_end))
        };
        let confirmed_ends = self.ledgers.iter_mut().filter_map(news).collect();
        self.bytes = 0;
        self.frozen.insert(Arc::new(Chunk { arena: std::mem::take(&mut self.arena), confirmed_ends })).clone()
    }

    /// Lets go of `chunk`, or takes its entries back if it was not written. Returns false if the chunk is not this
    /// buffer's, as when the generation was dropped and came back meanwhile.
    pub fn thaw(&mut self, chunk: &Arc<Chunk>, is_written: bool) -> bool {
        if self.frozen.take_if(|frozen| Arc::ptr_eq(frozen, chunk)).is_none() {
            return false;
        }
        if !is_written {
            for slot in chunk.arena.slots() {
                self.insert(chunk.arena.entry(slot).to_ref());
            }
            for (ledger, _) in &chunk.confirmed_ends {
                self.ledgers.entry(*ledger).or_default().is_unwritten = true;
            }
        }
        true
    }

    /// The start of the span, as far as it is in memory.
    pub fn read(&self, span: &Span) -> Vec<Payload> {
        let mut answer = SpanRead::new(span);
        for arena in self.arenas() {
            let Some(next) = answer.next() else { break };
            let has_next = arena.slots().iter().any(|slot| slot.id == next && slot.ledger == span.ledger);
            if has_next {
                let wanted =
                    |slot: &Slot| slot.ledger == span.ledger && (next..span.entries.end).contains(&slot.id);
                answer.extend(arena.sorted(wanted).iter().map(|slot| arena.entry(slot)));
            }
        }
        answer.payloads
    }

    /// Adds what is in memory to `tail`, but for so many copies of each entry as are to be `left_out`.
    pub fn add_to(&self, tail: &mut Tail, mut left_out: BTreeMap<EntryKey, usize>) {
        for (&id, ledger) in &self.ledgers {
            tail.raise_confirmed_end(id, ledger.confirmed_end);
        }
        for arena in self.arenas() {
            for slot in arena.slots() {
                if let Some(copies @ 1..) = left_out.get_mut(&(slot.ledger, slot.id)) {
                    *copies -= 1;
                } else if tail.lacks(slot.ledger, slot.id) {
                    tail.insert(arena.entry(slot));
                }
            }
        }
    }

    /// Whether the file can add nothing to [`Buffer::add_to`].
    pub fn has_whole_tail(&self) -> bool {
        !self.is_partial
            && self.ledgers.values().all(|ledger| ledger.frozen_end <= ledger.confirmed_end.entries)
    }

    pub fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.arenas().flat_map(Arena::slots)
    }

    /// Panics if its size has drifted, or if the journal could be reused under its entries.
    pub fn check_invariants(&self) {
        assert_eq!(self.bytes, self.arena.recount_cost());
        assert!(self.arena.is_empty() || self.pin.is_some(), "buffered entries pin the journal");
    }

    fn arenas(&self) -> impl Iterator<Item = &Arena> {
        self.frozen.iter().map(|chunk| &chunk.arena).chain([&self.arena])
    }
}
