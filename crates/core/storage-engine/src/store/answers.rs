//! The answers to a read and to a fence, while they are gathered from memory and from the archive.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;

use ledger::owner::unconfirmed_weight;
use ledger::protocol::{EntryKey, FIRST_ENTRY, Fence, Fenced, Reply, Span, TailPart, TailRead};
use ledger::{Entry, EntryId, Extent, Key, LedgerId, Payload};
use probe::Bug;

/// Whatever a reader asks for, an answer stops here.
pub(super) const ANSWER_BYTES_MAX: u64 = 4 << 20;
/// About what one takes in a reply.
const CONFIRMED_END_BYTES: u64 = 8;

/// The start of a span, as it is gathered.
pub(crate) struct SpanRead {
    pub payloads: Vec<Payload>,
    wanted: Range<EntryId>,
    room: u64,
}

impl SpanRead {
    pub fn new(span: &Span) -> Self {
        let room = u64::from(span.bytes_max).clamp(1, ANSWER_BYTES_MAX);
        Self { payloads: Vec::new(), wanted: span.entries.clone(), room }
    }

    /// The entry that the answer needs next, unless it is complete.
    pub fn next(&self) -> Option<EntryId> {
        (self.room > 0 && !self.wanted.is_empty()).then_some(self.wanted.start)
    }

    /// Takes entries for as long as each is the next.
    pub fn extend(&mut self, entries: impl Iterator<Item = Entry>) {
        for entry in entries {
            if self.next() != Some(entry.id) {
                break;
            }
            self.wanted.start += 1;
            self.room = self.room.saturating_sub(entry.payload.bytes.len().max(1) as u64);
            self.payloads.push(entry.payload);
        }
    }
}

/// The end of a generation: the confirmed ends, and the entries at or above them. It keeps only the stretch that was
/// asked for, which ends sooner as more entries turn up, so it never holds much more than its reply will.
#[derive(Debug)]
pub(crate) struct Tail {
    read: TailRead,
    confirmed_ends: BTreeMap<LedgerId, Extent>,
    entries: BTreeMap<EntryKey, Entry>,
    weight: u64,
    /// The first entry that was left out for lack of room.
    next: Option<EntryKey>,
    pub is_damaged: bool,
}

impl Tail {
    pub fn new(read: TailRead) -> Self {
        let (confirmed_ends, entries) = Default::default();
        Self { read, confirmed_ends, entries, weight: 0, next: None, is_damaged: false }
    }

    pub fn raise_confirmed_end(&mut self, ledger: LedgerId, confirmed_end: Extent) {
        if confirmed_end > self.confirmed_end(ledger) {
            self.confirmed_ends.insert(ledger, confirmed_end);
        }
    }

    /// Whether this entry belongs to the stretch, and is not in it yet.
    pub fn lacks(&self, ledger: LedgerId, id: EntryId) -> bool {
        self.wanted(ledger).contains(&id) && !self.entries.contains_key(&(ledger, id))
    }

    /// Takes an entry, if it [lacks](Self::lacks) it.
    pub fn insert(&mut self, entry: Entry) {
        if !self.lacks(entry.ledger, entry.id) {
            return;
        }
        self.weight += weight(&entry);
        self.entries.insert((entry.ledger, entry.id), entry);
        let bytes_max = self.read.bytes_max.clamp(1, ANSWER_BYTES_MAX);
        while let Some(last) = self.entries.last_entry()
            && self.weight - weight(last.get()) >= bytes_max
        {
            self.next = Some(*last.key());
            self.weight -= weight(&last.remove());
        }
    }

    pub fn into_reply(mut self, fence: Fence, watermark: Key) -> Reply {
        let from = self.from();
        let size = self.weight + CONFIRMED_END_BYTES * self.confirmed_ends.len() as u64;
        if self.read.from.is_none() && (self.next.is_some() || size > self.read.bytes_max) {
            self.next = Some(from);
        }
        let entries = std::mem::take(&mut self.entries).into_values();
        let entries = entries.filter(|entry| self.wanted(entry.ledger).contains(&entry.id)).collect();
        let ends = self.confirmed_ends.range(from.0..).map(|(&ledger, &end)| (ledger, end));
        let confirmed_ends =
            ends.take_while(|&(ledger, _)| self.next.is_none_or(|next| (ledger, 0) < next)).collect();
        let damaged = self.is_damaged && !probe::planted(Bug::DamageIsAbsence);
        let fenced = Fenced { fence, confirmed_ends, entries, damaged, watermark };
        Reply::FencedPart(TailPart { fenced, from, next: self.next })
    }

    fn from(&self) -> EntryKey {
        self.read.from.unwrap_or(FIRST_ENTRY)
    }

    fn confirmed_end(&self, ledger: LedgerId) -> Extent {
        self.confirmed_ends.get(&ledger).copied().unwrap_or_default()
    }

    /// The ledger's entries that lie in the stretch, and are not known to be confirmed.
    fn wanted(&self, ledger: LedgerId) -> Range<EntryId> {
        let in_ledger = |(bound, id): EntryKey| match bound.cmp(&ledger) {
            Ordering::Less => 0,
            Ordering::Equal => id,
            Ordering::Greater => EntryId::MAX,
        };
        in_ledger(self.from()).max(self.confirmed_end(ledger).entries)
            ..self.next.map_or(EntryId::MAX, in_ledger)
    }

    /// The first of these entries that belongs to the stretch and is not in it yet.
    pub fn first_lacking(&self, ledger: LedgerId, ids: Range<EntryId>) -> Option<EntryId> {
        let wanted = self.wanted(ledger);
        let mut ids = ids.start.max(wanted.start)..ids.end.min(wanted.end);
        ids.find(|&id| !self.entries.contains_key(&(ledger, id)))
    }
}

fn weight(entry: &Entry) -> u64 {
    unconfirmed_weight(entry.payload.bytes.len()) as u64
}
