//! Where a generation's runs lie.
//!
//! The index file holds copies of chunk headers, each added only after its chunk was synced. So it
//! never points at data that a crash can take back, and it needs no sync of its own: whatever it lacks
//! is found by walking the generation's file from header to header.

use std::collections::BTreeMap;
use std::ops::Range;

use formats::Unreadable;
use ledger::{EntryId, Extent, LedgerId};
use memchr::memmem;

use super::chunk::{Binding, Header, MAGIC, RUN_ENTRIES_MAX, Run};
use crate::disk::salvage;
use crate::{Access, Disk};

/// Enough for most headers.
const GLANCE_BYTES: usize = 4 << 10;
const SCAN_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Default)]
pub(super) struct Index {
    /// Each list is sorted by first entry. Runs may overlap.
    pub ledgers: BTreeMap<LedgerId, Vec<Run>>,
    pub confirmed_ends: BTreeMap<LedgerId, Extent>,
    /// The chunks that are not in the index file, and so may not have been synced. A crash may have torn them
    /// behind the header.
    pub maybe_torn: Vec<Header>,
    /// Where the next chunk can go: past the file's end, and past what any header claims.
    pub end: u64,
    /// Some of the file belongs to no known chunk.
    pub has_gaps: bool,
    /// The file ends before a chunk that was synced.
    pub is_truncated: bool,
    /// A read failed, so another try might find more.
    pub is_incomplete: bool,
    /// Where the file has been cut short, now or at an earlier start.
    voids: Vec<Range<u64>>,
    runs: usize,
}

/// A generation's file, as far as indexing it goes.
pub(super) struct Source<'a> {
    pub disk: &'a dyn Disk,
    pub name: &'a str,
    pub length: u64,
    pub binding: Binding,
}

impl Index {
    /// Fails if either file has an intact header that this build cannot read. To index the rest would make the
    /// entries under that header look absent.
    pub fn load(source: &Source, index_file: &[u8]) -> Result<Self, Unreadable> {
        let mut indexed = BTreeMap::new();
        for start in memmem::find_iter(index_file, MAGIC) {
            if let Some(header) = Header::decode(source.binding, &index_file[start..])? {
                indexed.insert(header.offset, header);
            }
        }
        let mut index = Self::default();
        for header in indexed.into_values() {
            index.walk(source, header.offset.min(source.length))?;
            index.add(&header);
        }
        index.walk(source, source.length)?;
        if index.end > source.length {
            index.voids.push(source.length..index.end);
        }
        index.forget_void_runs();
        Ok(index)
    }

    /// Drops the runs that lie where the file was cut short, so that no survey counts them and no read tries them.
    fn forget_void_runs(&mut self) {
        if self.voids.is_empty() {
            return;
        }
        let mut ledgers = std::mem::take(&mut self.ledgers);
        for runs in ledgers.values_mut() {
            self.is_truncated |= runs.iter().any(|run| !self.has_bytes_for(run) && self.is_known_synced(run));
            runs.retain(|run| self.has_bytes_for(run));
        }
        self.ledgers = ledgers;
        self.has_gaps = true;
    }

    pub fn has_bytes_for(&self, run: &Run) -> bool {
        self.voids.iter().all(|void| run.end() <= void.start || void.end <= run.offset)
    }

    pub fn add(&mut self, header: &Header) {
        for (ledger, run) in header.runs() {
            let runs = self.ledgers.entry(ledger).or_default();
            runs.insert(runs.partition_point(|other| other.first <= run.first), run);
            self.runs += 1;
        }
        for &(ledger, confirmed_end) in &header.confirmed_ends {
            let known = self.confirmed_ends.entry(ledger).or_default();
            *known = confirmed_end.max(*known);
        }
        if header.follows < header.offset {
            self.voids.push(header.follows..header.offset);
        }
        self.end = self.end.max(header.end());
    }

    /// The runs that should hold this entry.
    pub fn covering(&self, ledger: LedgerId, id: EntryId) -> impl Iterator<Item = &Run> {
        let runs = self.ledgers.get(&ledger).map_or(&[][..], Vec::as_slice);
        let earlier = runs[..runs.partition_point(|run| run.first <= id)].iter().rev();
        let in_reach = earlier.take_while(move |run| id - run.first < RUN_ENTRIES_MAX.into());
        in_reach.filter(move |run| run.ids().contains(&id))
    }

    /// Whether the run is known to have been synced.
    pub fn is_known_synced(&self, run: &Run) -> bool {
        !self.maybe_torn.iter().any(|header| (header.offset..header.end()).contains(&run.offset))
    }

    pub fn runs(&self) -> impl Iterator<Item = (LedgerId, &Run)> {
        self.ledgers.iter().flat_map(|(&ledger, runs)| runs.iter().map(move |run| (ledger, run)))
    }

    /// Roughly; lists have room to spare.
    pub fn memory_bytes(&self) -> u64 {
        (size_of::<Self>() + 128 * self.ledgers.len() + self.runs * size_of::<Run>() * 3 / 2) as u64
    }

    /// Finds the chunks between what is known so far and `until`.
    fn walk(&mut self, source: &Source, until: u64) -> Result<(), Unreadable> {
        while self.end < until {
            if let Some(header) = self.header_at(source, self.end)?
                && !self.is_overlapped(source, &header)?
            {
                self.add(&header);
                self.maybe_torn.push(header);
            } else {
                probe::reached("store: gap in a generation file");
                self.has_gaps = true;
                self.end = self.next_magic(source, self.end + 1, until);
            }
        }
        Ok(())
    }

    /// Whether another chunk begins inside this header. Its last bytes were then never written, and only happen to
    /// equal the first of the chunk that a later process put at the file's end.
    fn is_overlapped(&mut self, source: &Source, header: &Header) -> Result<bool, Unreadable> {
        let end = header.offset + header.length as u64;
        let mut offset = self.next_magic(source, header.offset + 1, end);
        while offset < end && self.header_at(source, offset)?.is_none() {
            offset = self.next_magic(source, offset + 1, end);
        }
        Ok(offset < end)
    }

    /// The header of the chunk at `offset`, if one is intact there.
    pub fn header_at(&mut self, source: &Source, offset: u64) -> Result<Option<Header>, Unreadable> {
        let mut bytes = self.read(source, offset, GLANCE_BYTES);
        let fits = |&length: &usize| offset + length as u64 <= source.length;
        let Some(length) = Header::claimed_length(&bytes).filter(fits) else { return Ok(None) };
        if length > bytes.len() {
            bytes = self.read(source, offset, length);
        }
        Ok(Header::decode(source.binding, &bytes)?.filter(|header| header.offset == offset))
    }

    fn next_magic(&mut self, source: &Source, from: u64, until: u64) -> u64 {
        let found = (from..until).step_by(SCAN_BYTES).find_map(|offset| {
            let bytes = self.read(source, offset, SCAN_BYTES.min((until - offset) as usize) + MAGIC.len());
            memmem::find(&bytes, MAGIC).map(|start| offset + start as u64)
        });
        found.map_or(until, |offset| offset.min(until))
    }

    /// The read is never a background one, because a fence or a flush may be waiting for the file's lock.
    fn read(&mut self, source: &Source, offset: u64, length: usize) -> Vec<u8> {
        let (bytes, has_holes) = salvage(source.disk, source.name, offset, length, Access::Prompt);
        self.is_incomplete |= has_holes;
        bytes
    }
}
