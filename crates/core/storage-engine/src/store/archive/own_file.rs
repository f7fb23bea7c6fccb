//! Reading the files that generations had to themselves in version 2 of the data directory. None is written any more.
//!
//! Such a file grew by pieces: a header, and then the runs that it lists. Its index file has copies of the headers of
//! pieces that were synced. Whatever that lacks is found by walking from header to header, and may be torn.
//!
//! To the rest of the archive the pair is a group of one chunk, and is read, scrubbed and tidied away like any other.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use formats::{CHUNK, DATA_DIRECTORY, Unreadable};
use ledger::{ClusterId, EntryId, Extent, Key, LedgerId};
use litemap::LiteMap;
use memchr::memmem;
use serde::{Deserialize, Serialize};

use super::binding::{Binding, MAGIC, PREFIX_BYTES, claimed_length};
use super::file::own_name;
use super::groups::{Chunk, Group, Groups, Place, View, join};
use super::slice::{RUN_ENTRIES_MAX, Run, Slice, raise, stored_bytes};
use crate::disk::salvage;
use crate::error::DiskResult;
use crate::{Access, Disk, Fatal, Result};

/// Enough for most headers.
const GLANCE_BYTES: usize = 4 << 10;
const SCAN_BYTES: usize = 256 << 10;
/// Far beyond any generation, and within what file systems allow.
const FILE_BYTES_MAX: u64 = 1 << 43;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Header {
    /// Where the piece starts in the file.
    offset: u64,
    /// How long the file was before. It is less than `offset` if the file had been cut short in the middle
    /// of a piece: the bytes in between were skipped, and whatever claims to lie there does not.
    follows: u64,
    confirmed_ends: Vec<(LedgerId, Extent)>,
    runs: Vec<ListedRun>,
    /// Of the header itself, as encoded.
    #[serde(skip)]
    length: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ListedRun {
    ledger: LedgerId,
    first: EntryId,
    entries: u32,
    bytes: u32,
}

pub(super) fn index_name(key: Key) -> String {
    format!("{key}.index")
}

/// Adds a group for each such file in the directory's `listing`, without reading any. Returns the names of what a crash
/// left half done.
pub(super) fn take_stock(groups: &mut Groups, listing: &[(String, u64)]) -> Vec<String> {
    let of_kind = |suffix: &str| -> BTreeMap<Key, u64> {
        listing
            .iter()
            .filter_map(|(name, length)| Some((Key::parse(name.strip_suffix(suffix)?)?, *length)))
            .collect()
    };
    let mut indexes = of_kind(".index");
    for (number, (key, length)) in (0..).zip(of_kind(".data")) {
        let group = Group {
            chunks: Arc::new(LiteMap::with_capacity(1)),
            parts: LiteMap::with_capacity(1),
            index_bytes: indexes.remove(&key).unwrap_or(0),
            owner: Some(key),
        };
        groups.groups.insert(number, group);
        groups.add_chunk(
            join(number, 0),
            Chunk { length, body_bytes: length, live_bytes: length, ..Chunk::default() },
        );
        let part = groups.part_mut(number, key);
        part.chunks = 1;
        part.slice = Place::OwnFile;
    }
    let drafts = of_kind(".new").into_keys().map(|key| format!("{key}.new"));
    indexes.into_keys().map(index_name).chain(drafts).collect()
}

/// Fails if this is a generation's own file, and its name or its first piece is of another version.
pub(crate) fn check_format(disk: &dyn Disk, cluster: ClusterId, name: &str, length: u64) -> Result<()> {
    let Some(stem) = name.strip_suffix(".data").filter(|stem| stem.starts_with("shard-")) else {
        return Ok(());
    };
    let outcome = match Key::parse(stem) {
        Some(key) => Walk::new(disk, cluster, key, length).header_at(0).map(drop),
        // Version 1 had no tenure after the generation's number.
        None if !stem.contains('.') => DATA_DIRECTORY.check(1u8),
        None => Err(DATA_DIRECTORY.undecodable("the file's name is not understood")),
    };
    outcome.map_err(Fatal::unreadable(name))
}

/// Fails if either file has an intact header that this build cannot read. To go on would make its entries look absent.
pub(super) fn slice(disk: &dyn Disk, cluster: ClusterId, view: &View, index_bytes: u64) -> Result<Slice> {
    // The process that wrote it may have died before its sync, and this one will call what it finds durable.
    match disk.sync(&own_name(view.key)) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        outcome => outcome.or_fatal(&own_name(view.key))?,
    }
    let (index, _) = salvage(disk, &index_name(view.key), 0, index_bytes as usize, Access::Prompt);
    let walk = Walk::new(disk, cluster, view.key, view.chunks[&0].length);
    walk.into_slice(&index).map_err(Fatal::unreadable(&own_name(view.key)))
}

impl Header {
    /// The header at the start of `bytes`, or `None` unless one is there, intact and this generation's.
    pub fn decode(binding: Binding, bytes: &[u8]) -> Result<Option<Self>, Unreadable> {
        let Some(fields) = binding.open(bytes)? else { return Ok(None) };
        let header = Self { length: PREFIX_BYTES + fields.len(), ..CHUNK.decode(fields)? };
        let runs_are_sane = header.runs.iter().all(|run| (1..=RUN_ENTRIES_MAX.into()).contains(&run.entries));
        if !runs_are_sane || header.offset > FILE_BYTES_MAX || header.end() > FILE_BYTES_MAX {
            return Err(CHUNK.undecodable("a header's numbers are out of range"));
        }
        Ok(Some(header))
    }

    fn runs(&self) -> impl Iterator<Item = Run> {
        let mut next = self.offset + self.length as u64;
        self.runs.iter().map(move |&ListedRun { ledger, first, entries, bytes }| {
            let offset = next;
            next += u64::from(bytes);
            Run { ledger, first, entries: entries as u16, chunk: 0, offset, bytes }
        })
    }

    /// Where the piece ends.
    fn end(&self) -> u64 {
        self.offset + self.length as u64 + self.runs.iter().map(|run| u64::from(run.bytes)).sum::<u64>()
    }
}

/// One pass through a file's headers.
struct Walk<'a> {
    disk: &'a dyn Disk,
    name: String,
    length: u64,
    binding: Binding,
    slice: Slice,
    /// How far the pieces that have been found reach.
    end: u64,
    /// Where the file has been cut short, now or at an earlier start.
    voids: Vec<Range<u64>>,
}

impl<'a> Walk<'a> {
    fn new(disk: &'a dyn Disk, cluster: ClusterId, key: Key, length: u64) -> Self {
        let binding = Binding::of_generation(cluster, key);
        Self {
            disk,
            name: own_name(key),
            length,
            binding,
            slice: Slice::default(),
            end: 0,
            voids: Vec::new(),
        }
    }

    fn into_slice(mut self, index: &[u8]) -> Result<Slice, Unreadable> {
        let mut indexed = BTreeMap::new();
        for start in memmem::find_iter(index, MAGIC) {
            if let Some(header) = Header::decode(self.binding, &index[start..])? {
                indexed.insert(header.offset, header);
            }
        }
        for header in indexed.into_values() {
            self.walk(header.offset.min(self.length))?;
            self.add(&header, header.runs().collect());
        }
        self.walk(self.length)?;
        // A run that was cut off is placed beyond the file's end, where it counts as lost, and no read finds it.
        for run in &mut self.slice.runs {
            if self.voids.iter().any(|void| void.start < run.end() && run.offset < void.end) {
                run.offset = FILE_BYTES_MAX;
            }
        }
        self.slice.runs.sort_by_key(|run| (run.ledger, run.first));
        Ok(self.slice)
    }

    fn add(&mut self, header: &Header, runs: Vec<Run>) {
        self.slice.runs.extend(runs);
        raise(&mut self.slice.confirmed_ends, &header.confirmed_ends.iter().copied().collect());
        if header.follows < header.offset {
            self.voids.push(header.follows..header.offset);
        }
        self.end = self.end.max(header.end());
    }

    /// What is left of a run that may not have been synced. The journal had the rest, so that is no damage.
    fn intact_parts(&mut self, run: Run) -> Vec<Run> {
        let length = self.length.saturating_sub(run.offset).min(run.bytes.into());
        let bytes = bytes::Bytes::from(self.read(run.offset, length as usize));
        let mut parts: Vec<Run> = Vec::new();
        for entry in run.decode(self.binding, bytes.clone(), 0) {
            let stored = stored_bytes(&entry.to_ref(), None);
            match parts.last_mut().filter(|part| part.ids().end == entry.id) {
                Some(part) => {
                    part.entries += 1;
                    part.bytes += stored;
                }
                None => {
                    let offset = run.offset + run.offset_of(self.binding, bytes.clone(), entry.id);
                    parts.push(Run { first: entry.id, entries: 1, offset, bytes: stored, ..run });
                }
            }
        }
        parts
    }

    /// Finds the pieces between what is known so far and `until`.
    fn walk(&mut self, until: u64) -> Result<(), Unreadable> {
        while self.end < until {
            if let Some(header) = self.header_at(self.end)?
                && !self.is_overlapped(&header)?
            {
                let runs = header.runs().flat_map(|run| self.intact_parts(run)).collect();
                self.add(&header, runs);
            } else {
                self.end = self.next_magic(self.end + 1, until);
            }
        }
        Ok(())
    }

    /// Whether another piece begins inside this header. Its last bytes were then never written, and only happen to
    /// equal the first of the piece that a later process put at the file's end.
    fn is_overlapped(&mut self, header: &Header) -> Result<bool, Unreadable> {
        let end = header.offset + header.length as u64;
        let mut offset = self.next_magic(header.offset + 1, end);
        while offset < end && self.header_at(offset)?.is_none() {
            offset = self.next_magic(offset + 1, end);
        }
        Ok(offset < end)
    }

    /// The header of the piece at `offset`, if one is intact there.
    fn header_at(&mut self, offset: u64) -> Result<Option<Header>, Unreadable> {
        let mut bytes = self.read(offset, GLANCE_BYTES);
        let fits = |&length: &usize| offset + length as u64 <= self.length;
        let Some(length) = claimed_length(&bytes).filter(fits) else { return Ok(None) };
        if length > bytes.len() {
            bytes = self.read(offset, length);
        }
        Ok(Header::decode(self.binding, &bytes)?.filter(|header| header.offset == offset))
    }

    fn next_magic(&mut self, from: u64, until: u64) -> u64 {
        let found = (from..until).step_by(SCAN_BYTES).find_map(|offset| {
            let bytes = self.read(offset, SCAN_BYTES.min((until - offset) as usize) + MAGIC.len());
            memmem::find(&bytes, MAGIC).map(|start| offset + start as u64)
        });
        found.map_or(until, |offset| offset.min(until))
    }

    fn read(&mut self, offset: u64, length: usize) -> Vec<u8> {
        let (bytes, has_holes) = salvage(self.disk, &self.name, offset, length, Access::Prompt);
        self.slice.is_incomplete |= has_holes;
        bytes
    }
}
