//! Reading entries from a generation's file. Only the runs asked for are read, and whatever fails its
//! checksum is remembered as damage: never returned, and never taken for absence.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use ledger::owner::unconfirmed_weight;
use ledger::protocol::{EntryKey, FIRST_ENTRY, Fence, Fenced, Reply, Span, TailPart, TailRead};
use ledger::{Entry, EntryId, Extent, LedgerId, Payload};
use probe::Bug;
use rangemap::RangeSet;

use super::chunk::Run;
use super::{Archive, File, lock};
use crate::{Access, Disk, Key, Result};

/// Whatever a reader asks for, an answer stops here.
const ANSWER_BYTES_MAX: u64 = 4 << 20;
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

    /// The run's first entry that belongs to the stretch and is not in it yet.
    fn first_lacking(&self, ledger: LedgerId, run: &Run) -> Option<EntryId> {
        let wanted = self.wanted(ledger);
        let mut ids = run.first.max(wanted.start)..run.ids().end.min(wanted.end);
        ids.find(|&id| !self.entries.contains_key(&(ledger, id)))
    }
}

fn weight(entry: &Entry) -> u64 {
    unconfirmed_weight(entry.payload.bytes.len()) as u64
}

impl Archive {
    /// The start of the span, up to an entry that is missing or damaged.
    pub fn read(&self, disk: &dyn Disk, key: Key, span: &Span, access: Access) -> Result<Vec<Payload>> {
        let Some(file) = self.file(key) else { return Ok(Vec::new()) };
        let payloads = self.read_file(disk, &file, span, access)?;
        if payloads.is_empty() && lock(&file.state).is_removed {
            // The file may have been rewritten during this read, and an empty answer would look like a loss.
            return self.file(key).map_or(Ok(payloads), |file| self.read_file(disk, &file, span, access));
        }
        Ok(payloads)
    }

    fn read_file(&self, disk: &dyn Disk, file: &File, span: &Span, access: Access) -> Result<Vec<Payload>> {
        let index = self.index(disk, file)?;
        let mut answer = SpanRead::new(span);
        while let Some(next) = answer.next() {
            let advanced = index.covering(span.ledger, next).any(|run| {
                let bytes = self.fetch(disk, file, run, access).unwrap_or_default();
                answer.extend(run.decode(file.binding, span.ledger, bytes.clone(), next));
                if answer.next().is_some_and(|id| run.ids().contains(&id)) {
                    self.verify(file, span.ledger, run, bytes);
                }
                answer.next() != Some(next)
            });
            if !advanced {
                break;
            }
        }
        Ok(answer.payloads)
    }

    /// Adds what the file knows to `tail`.
    pub fn complete_tail(&self, disk: &dyn Disk, key: Key, tail: &mut Tail) -> Result<()> {
        let Some(file) = self.file(key) else { return Ok(()) };
        let index = self.index(disk, &file)?;
        for (&ledger, &end) in &index.confirmed_ends {
            tail.raise_confirmed_end(ledger, end);
        }
        let mut read_runs = Vec::new();
        for (ledger, run) in index.runs() {
            let Some(first) = tail.first_lacking(ledger, run) else { continue };
            let bytes = self.fetch(disk, &file, run, Access::Prompt).unwrap_or_default();
            run.decode(file.binding, ledger, bytes, first).for_each(|entry| tail.insert(entry));
            read_runs.push((ledger, run));
        }
        // A chunk that a crash tore was never synced here, and its entries have been replayed from the journal.
        // Calling it damage would stop every recovery after a power cut. Leaving it out is safe, because a recovery
        // does not trust a restarted node that says it lacks an entry.
        let may_be_torn = lock(&file.state).is_inherited;
        read_runs.retain(|(_, run)| !may_be_torn || index.is_known_synced(run));
        let lacks_some = read_runs.into_iter().any(|(ledger, run)| tail.first_lacking(ledger, run).is_some());
        if lacks_some || index.is_truncated || (index.has_gaps && !may_be_torn) {
            probe::reached("store: fence finds damage");
            tail.is_damaged = true;
        }
        Ok(())
    }

    pub(super) fn fetch(&self, disk: &dyn Disk, file: &File, run: &Run, access: Access) -> io::Result<Bytes> {
        self.counters.bytes_read.fetch_add(run.bytes.into(), Relaxed);
        disk.read(&file.name, run.offset, run.bytes as usize, access).map(Bytes::from)
    }

    /// Returns the run's intact entries, and records whether those are all of them.
    pub(super) fn verify(&self, file: &File, ledger: LedgerId, run: &Run, bytes: Bytes) -> Vec<Entry> {
        let entries: Vec<_> = run.decode(file.binding, ledger, bytes, 0).collect();
        let mut state = lock(&file.state);
        if entries.len() == run.entries as usize {
            state.damaged.remove(&run.offset);
            return entries;
        }
        let intact: RangeSet<_> = entries.iter().map(|entry| entry.id..entry.id + 1).collect();
        if state.damaged.insert(run.offset, intact.into_iter().collect()).is_none() && !state.is_removed {
            probe::reached("store: damaged run");
            tracing::warn!(file = file.name, offset = run.offset, "found entries that fail their checksum");
            self.counters.damaged_runs.fetch_add(1, Relaxed);
            lock(&self.damaged).insert(file.key);
        }
        entries
    }
}
