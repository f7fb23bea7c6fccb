//! The entries of a topic that consumers may not see.
//!
//! An entry is *undecided* while its transaction is open, and consumers stop at the first such: the *stable end*. It is
//! *void* if it will never be shown, and consumers then pass over it unread. The topic's ledgers hold no markers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use budget::Charge;
use message::{Body, TransactionId};
use smallvec::SmallVec;

use crate::api::transactions::Ending;
use crate::cursor::{Acked, RANGE_BYTES};
use crate::entries::Offset;
use crate::overwrites::Overwrites;
use crate::stored::TransactionRecord;

/// What a transaction costs a topic, beside its ranges.
const UNDECIDED_BYTES: usize = 384;

#[derive(Debug, Default)]
pub struct Withheld {
    undecided: BTreeMap<TransactionId, SmallVec<[Range<Offset>; 1]>>,
    /// The first entry of each of those.
    firsts: BTreeSet<Offset>,
    /// Those that a salvage has found.
    salvaged: BTreeSet<TransactionId>,
    void: Acked,
    /// Where each undecided or void range begins that may yet follow the last message which is shown. The last message
    /// id needs the batch size of the entry before it.
    edges: BTreeMap<Offset, Option<u32>>,
    /// For each edge that early chunks precede, where those begin. The topic's uploads remember only the latest such row.
    early_rows: BTreeMap<Offset, Offset>,
    /// Only in a topic that can be compacted.
    overwrites: Option<Box<Overwrites>>,
    /// What its namespace pays. It has none while the state ledger is being loaded.
    pub charge: Option<Charge>,
}

impl Withheld {
    /// The first undecided entry.
    pub fn stable_end(&self) -> Option<Offset> {
        self.firsts.first().copied()
    }

    #[inline]
    pub fn void(&self) -> &Acked {
        &self.void
    }

    /// `end`, less the void entries just before it.
    pub fn before_void(&self, end: Offset) -> Offset {
        let (mut low, mut high) = (Offset::MIN, end);
        while low < high {
            let middle = low.midpoint(high);
            if self.void.next_absent(middle) >= end { high = middle } else { low = middle + 1 }
        }
        high
    }

    /// Whether an entry is undecided or void.
    pub fn contains(&self, offset: Offset) -> bool {
        self.void.contains(offset) || self.undecided.values().flatten().any(|range| range.contains(&offset))
    }

    /// The transactions that have undecided entries here, each with its first.
    pub fn transactions(&self) -> impl Iterator<Item = (TransactionId, Offset)> {
        self.undecided.iter().map(|(&id, ranges)| (id, ranges[0].start))
    }

    /// All the undecided entries, in order.
    pub fn undecided(&self) -> Vec<Range<Offset>> {
        let mut ranges: Vec<_> = self.undecided.values().flatten().cloned().collect();
        ranges.sort_unstable_by_key(|range| range.start);
        ranges
    }

    /// Adds entries that lie beyond the transaction's others. Returns whether they begin a range, which needs an edge.
    pub fn add(&mut self, id: TransactionId, offsets: Range<Offset>) -> bool {
        let ranges = self.undecided.entry(id).or_default();
        match ranges.last_mut() {
            Some(last) if last.end == offsets.start => {
                last.end = offsets.end;
                return false;
            }
            Some(_) => {}
            None => _ = self.firsts.insert(offsets.start),
        }
        ranges.push(offsets);
        true
    }

    pub fn overwrites(&self) -> Option<&Overwrites> {
        self.overwrites.as_deref()
    }

    pub fn load_keys(&mut self, offset: Offset, keys: &[u64]) {
        if let Some(overwrites) = &mut self.overwrites {
            overwrites.add(offset, keys);
        }
    }

    /// Knows the keys only from this entry on.
    pub fn begin_keys(&mut self, start: Offset) {
        self.overwrites.get_or_insert_default().forget_before(start);
    }

    /// Notes the keys of the next entry, if it has [begun](Self::begin_keys) to. Returns what must be saved.
    pub fn note_keys(&mut self, offset: Offset, body: &Body, is_closed: bool) -> Option<TransactionRecord> {
        let room = self
            .charge
            .as_ref()
            .map_or(usize::MAX, |charge| charge.account().part_of_room(0).saturating_sub(charge.amount()));
        let record = self.overwrites.as_mut()?.note(offset, body, is_closed, room);
        self.update_charge();
        record
    }

    pub fn update_charge(&mut self) {
        let bytes = self.bytes();
        if let Some(charge) = &mut self.charge {
            charge.set(bytes);
        }
    }

    pub fn note_salvaged(&mut self, id: TransactionId) {
        self.salvaged.insert(id);
    }

    pub fn is_salvaged(&self, id: TransactionId) -> bool {
        self.salvaged.contains(&id)
    }

    pub fn add_edge(&mut self, offset: Offset, batch_size_before: Option<u32>) {
        self.edges.insert(offset, batch_size_before);
    }

    pub fn add_early_row(&mut self, row: &Range<Offset>) {
        self.early_rows.insert(row.end, row.start);
    }

    /// Where the early chunks begin that end at this edge, if any do.
    pub fn early_row_before(&self, edge: Offset) -> Option<Offset> {
        self.early_rows.get(&edge).copied().filter(|&start| start < edge)
    }

    pub fn void_mut(&mut self) -> &mut Acked {
        &mut self.void
    }

    /// Shows a transaction's entries, or makes them void.
    pub fn end(&mut self, id: TransactionId, ending: Ending) {
        let Some(ranges) = self.undecided.remove(&id) else { return };
        self.firsts.remove(&ranges[0].start);
        self.salvaged.remove(&id);
        match (self.stable_end(), &mut self.overwrites) {
            (Some(stable_end), Some(overwrites)) => overwrites.forget_before(stable_end),
            _ => self.overwrites = None,
        }
        for range in ranges {
            match ending {
                Ending::Commit => {
                    self.edges.remove(&range.start);
                    self.early_rows.remove(&range.start);
                }
                Ending::Abort => self.void.insert(&range),
            }
        }
    }

    /// Where the last message that is shown ends, and its batch size, unless nothing is withheld after it.
    pub fn last_shown(&self, readable_end: Offset) -> Option<(Offset, Option<u32>)> {
        let mut edges = self.edges.range(..=readable_end);
        let (&end, &batch_size) = edges.find(|(edge, _)| self.void.next_absent(**edge) >= readable_end)?;
        Some((end, batch_size))
    }

    /// Forgets the edges that a message which is shown has passed, and the void entries that retention has let go.
    pub fn tidy(&mut self, readable: Range<Offset>) {
        while let Some(edge) = self.edges.first_entry()
            && self.void.next_absent(*edge.key()) < readable.end
        {
            self.early_rows.remove(&edge.remove_entry().0);
        }
        self.thin_edges();
        if !self.void.contains(readable.start) {
            self.void.remove_before(readable.start);
        }
    }

    /// Leaves each row of void entries only its first edge, which is all that [`Self::last_shown`] uses. Otherwise aborts
    /// would use up the memory that the next commit needs.
    fn thin_edges(&mut self) {
        let (mut from, stable_end) = (0, self.stable_end().unwrap_or(Offset::MAX));
        while let Some((&first, _)) = self.edges.range(from..).next()
            && first < stable_end
        {
            from = self.void.next_absent(first).max(first + 1);
            for (edge, _) in self.edges.extract_if(first + 1..from, |_, _| true) {
                self.early_rows.remove(&edge);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.undecided.is_empty() && self.void.len() == 0
    }

    /// What it costs in its namespace's budget. Each undecided range has an edge.
    pub fn bytes(&self) -> usize {
        self.undecided.len() * UNDECIDED_BYTES
            + (self.edges.len() + self.early_rows.len()) * 2 * RANGE_BYTES
            + self.void.footprint()
            + self.overwrites().map_or(0, Overwrites::bytes)
    }

    /// All of it, for a snapshot.
    pub fn save(&self) -> impl Iterator<Item = TransactionRecord> {
        let sent = self.undecided.iter().flat_map(|(&id, ranges)| {
            ranges.iter().map(move |range| TransactionRecord::Sent(id, range.clone()))
        });
        let sent = sent.chain(self.salvaged.iter().copied().map(TransactionRecord::Salvaged));
        let edges =
            self.edges.iter().map(|(&offset, &batch_size)| TransactionRecord::Edge(offset, batch_size));
        let rows = self.early_rows.iter().map(|(&edge, &start)| TransactionRecord::EarlyRow(start..edge));
        let is_saved = self.void.len() > 0 && !probe::planted(probe::Bug::SnapshotForgetsAborts);
        let keys = self.overwrites.iter().flat_map(|overwrites| overwrites.save());
        sent.chain(edges)
            .chain(rows)
            .chain(keys)
            .chain(is_saved.then(|| TransactionRecord::Void(self.void.save())))
    }

    /// Panics if its indexes disagree.
    pub fn check_invariants(&self) {
        assert_eq!(self.firsts, self.transactions().map(|(_, first)| first).collect());
        for range in self.undecided.values().flatten() {
            assert!(self.edges.contains_key(&range.start), "each undecided range has an edge");
        }
    }
}
