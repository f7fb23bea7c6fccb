//! The unit in which a generation's file grows: a header, then runs of entries, sorted by ledger.
//!
//! The header lists the runs, so a file can be indexed from itself alone.
//!
//! | bytes | header | | bytes | entry |
//! |---|---|---|---|---|
//! | 4 | `LLC`, and the version counted from ASCII `0` | | 4 | length, with the top bit set if there is a time |
//! | 4 | length of the fields | | 4 | the payload's CRC32C, xor a hash of the entry's whole name and its time |
//! | 4 | CRC32C of the cluster, the key, the version and the fields | 8 or 0 | the time, which no entry of format 2 has |
//! | | fields ([`Header`]) | | | payload |
//!
//! Every version keeps the header's first twelve bytes, so that any build can tell another version's chunk
//! from a damaged one.
//!
//! An entry keeps its producer's checksum, mixed with its generation, ledger and ID. So a
//! stale or misdirected index can make a read miss, but never make it return another entry.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use formats::{CHUNK, Unreadable};
use ledger::{AppendTime, ClusterId, Entry, EntryId, Extent, LedgerId, Payload};
use serde::{Deserialize, Serialize};

use crate::Key;
use crate::store::arena::{Arena, Slot};

pub(super) const MAGIC: &[u8; 3] = b"LLC";
pub(super) const PREFIX_BYTES: usize = 12;
const ENTRY_PREFIX_BYTES: u32 = 8;
const TIME_BYTES: u32 = 8;
const HAS_TIME: u32 = 1 << 31;
/// Far beyond any generation, and within what file systems allow.
const FILE_BYTES_MAX: u64 = 1 << 43;
/// Bounds the search for the runs that cover an entry.
pub(super) const RUN_ENTRIES_MAX: u32 = 1024;

#[derive(Debug, Default)]
pub(crate) struct Chunk {
    pub arena: Arena,
    pub confirmed_ends: Vec<(LedgerId, Extent)>,
}

/// Consecutive entries of one ledger, side by side in the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Run {
    pub first: EntryId,
    pub offset: u64,
    pub entries: u32,
    pub bytes: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Header {
    /// Where the chunk starts in the generation's file.
    pub offset: u64,
    /// How long the file was before. It is less than `offset` if the file had been cut short in the middle
    /// of a chunk: the bytes in between were skipped, and whatever claims to lie there does not.
    pub follows: u64,
    pub confirmed_ends: Vec<(LedgerId, Extent)>,
    runs: Vec<ListedRun>,
    /// Of the header itself, as encoded.
    #[serde(skip)]
    pub length: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ListedRun {
    ledger: LedgerId,
    first: EntryId,
    entries: u32,
    bytes: u32,
}

/// Ties checksums to one generation of one cluster.
#[derive(Clone, Copy, Debug)]
pub(super) struct Binding(u64);

impl Binding {
    pub fn new(cluster: ClusterId, key: Key) -> Self {
        let parts = [cluster.0, key.shard.0.into(), key.generation.0, key.tenure.0];
        Self(parts.into_iter().fold(0, |mixed, part| mix(mixed ^ part)))
    }

    fn of_entry(self, ledger: LedgerId, id: EntryId, time: AppendTime) -> u32 {
        let name = mix(mix(self.0 ^ u64::from(ledger.0)) ^ id);
        // Never zero, or a hole in the file would read as an intact empty entry.
        (time.get().map_or(name, |time| mix(name ^ time.0)) as u32).max(1)
    }

    fn checksum(self, version: u8, fields: &[u8]) -> u32 {
        let context = crc32c::crc32c_append(crc32c::crc32c(&self.0.to_le_bytes()), &[version]);
        crc32c::crc32c_append(context, fields)
    }
}

/// Spreads every bit over the whole word. It is part of the format.
fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 31).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (word ^ word >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9).rotate_left(32)
}

impl FromIterator<Entry> for Chunk {
    fn from_iter<I: IntoIterator<Item = Entry>>(entries: I) -> Self {
        Self { arena: entries.into_iter().collect(), confirmed_ends: Vec::new() }
    }
}

impl Chunk {
    /// The chunk as it must lie at `offset`, header first.
    pub(super) fn encode(
        &self,
        binding: Binding,
        follows: u64,
        offset: u64,
        run_bytes: u64,
    ) -> (Header, Vec<u8>) {
        let slots = self.arena.sorted(|_| true);
        let runs = list_runs(&slots, run_bytes);
        let mut header =
            Header { offset, follows, confirmed_ends: self.confirmed_ends.clone(), runs, length: 0 };
        let mut bytes = header.encode(binding);
        header.length = bytes.len();
        bytes.reserve_exact((header.end() - offset) as usize - header.length);
        for slot in &slots {
            let time = slot.time.get();
            bytes.put_u32_le(if time.is_some() { slot.length | HAS_TIME } else { slot.length });
            bytes.put_u32_le(slot.crc ^ binding.of_entry(slot.ledger, slot.id, slot.time));
            if let Some(time) = time {
                bytes.put_u64_le(time.0);
            }
            bytes.put_slice(self.arena.bytes(slot));
        }
        (header, bytes)
    }
}

fn list_runs(sorted: &[Slot], run_bytes: u64) -> Vec<ListedRun> {
    let mut runs: Vec<ListedRun> = Vec::new();
    for slot in sorted {
        let bytes = ENTRY_PREFIX_BYTES + slot.time.get().map_or(0, |_| TIME_BYTES) + slot.length;
        let continues = |run: &&mut ListedRun| {
            let has_room = u64::from(run.bytes) < run_bytes && run.entries < RUN_ENTRIES_MAX;
            has_room && run.ledger == slot.ledger && slot.id - run.first == u64::from(run.entries)
        };
        match runs.last_mut().filter(continues) {
            Some(run) => {
                run.entries += 1;
                run.bytes += bytes;
            }
            None => runs.push(ListedRun { ledger: slot.ledger, first: slot.id, entries: 1, bytes }),
        }
    }
    runs
}

impl Header {
    pub fn encode(&self, binding: Binding) -> Vec<u8> {
        let fields = postcard::to_stdvec(self).expect("writing to memory cannot fail");
        let length = fields.len() as u32;
        let crc = binding.checksum(CHUNK.version, &fields);
        [MAGIC, &[b'0' + CHUNK.version][..], &length.to_le_bytes(), &crc.to_le_bytes(), &fields[..]].concat()
    }

    /// The length that the header at the start of `bytes` claims to have.
    pub fn claimed_length(bytes: &[u8]) -> Option<usize> {
        let prefix = bytes.get(..PREFIX_BYTES).filter(|prefix| prefix.starts_with(MAGIC))?;
        Some(PREFIX_BYTES + (&prefix[4..]).get_u32_le() as usize)
    }

    /// The header at the start of `bytes`, or `None` unless one is there, intact and this generation's.
    pub fn decode(binding: Binding, bytes: &[u8]) -> Result<Option<Self>, Unreadable> {
        let Some(length) = Self::claimed_length(bytes) else { return Ok(None) };
        let Some(fields) = bytes.get(PREFIX_BYTES..length) else { return Ok(None) };
        let version = bytes[MAGIC.len()].wrapping_sub(b'0');
        if binding.checksum(version, fields).to_le_bytes() != bytes[8..PREFIX_BYTES] {
            return Ok(None);
        }
        CHUNK.check(version)?;
        let header = Self { length, ..CHUNK.decode(fields)? };
        let runs_are_sane = header.runs.iter().all(|run| (1..=RUN_ENTRIES_MAX).contains(&run.entries));
        if !runs_are_sane || header.offset > FILE_BYTES_MAX || header.end() > FILE_BYTES_MAX {
            return Err(CHUNK.undecodable("a header's numbers are out of range"));
        }
        Ok(Some(header))
    }

    pub fn runs(&self) -> impl Iterator<Item = (LedgerId, Run)> {
        let mut next = self.offset + self.length as u64;
        self.runs.iter().map(move |&ListedRun { ledger, first, entries, bytes }| {
            let offset = next;
            next += u64::from(bytes);
            (ledger, Run { first, offset, entries, bytes })
        })
    }

    /// Where the chunk ends.
    pub fn end(&self) -> u64 {
        self.offset + self.length as u64 + self.runs.iter().map(|run| u64::from(run.bytes)).sum::<u64>()
    }
}

impl Run {
    pub fn ids(&self) -> Range<EntryId> {
        self.first..self.first.saturating_add(self.entries.into())
    }

    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.bytes)
    }

    /// The intact entries from `from` on, given what the file holds in the run's place.
    pub fn decode(
        &self,
        binding: Binding,
        ledger: LedgerId,
        mut bytes: Bytes,
        from: EntryId,
    ) -> impl Iterator<Item = Entry> + use<> {
        let framed = self.ids().map_while(move |id| {
            let flagged = bytes.try_get_u32_le().ok()?;
            let stored = bytes.try_get_u32_le().ok()?;
            let time = if flagged & HAS_TIME == 0 {
                AppendTime::NONE
            } else {
                AppendTime(bytes.try_get_u64_le().ok()?)
            };
            let length = (flagged & !HAS_TIME) as usize;
            let bytes = (length <= bytes.len()).then(|| bytes.split_to(length))?;
            let crc = stored ^ binding.of_entry(ledger, id, time);
            Some(Entry { ledger, id, payload: Payload { crc, time, bytes } })
        });
        framed.filter(move |entry| entry.id >= from && entry.payload.is_intact())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::archive::{File, State};

    fn dated(id: EntryId) -> Entry {
        Entry {
            ledger: LedgerId(1),
            id,
            payload: Payload { time: AppendTime(1_800_000_000_000), ..Payload::new("a") },
        }
    }

    #[test]
    fn an_entry_keeps_its_time_or_its_lack_of_one_and_no_flipped_bit_changes_that() {
        let binding = Binding::new(ClusterId(1), golden::sample());
        let entries = [dated(0), Entry { payload: Payload::new("old"), ..dated(1) }, dated(2)];
        let (header, bytes) = Chunk::from_iter(entries.clone()).encode(binding, 0, 0, 1024);
        let (ledger, run) = header.runs().next().unwrap();
        let decode = |bytes: &[u8]| -> Vec<_> {
            run.decode(binding, ledger, Bytes::copy_from_slice(&bytes[header.length..]), 0).collect()
        };
        assert_eq!(decode(&bytes), entries);
        for bit in 8 * header.length..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let found = decode(&damaged);
            assert!(
                found.len() < entries.len() && found.iter().all(|entry| entries.contains(entry)),
                "bit {bit}"
            );
        }
    }

    #[test]
    fn golden_chunk() {
        let mut golden = golden::Golden::new(formats::CHUNK, "chunks");
        let key: Key = golden::sample();
        let binding = Binding::new(ClusterId(1), key);
        golden.heading(&format!("A header of {key} in cluster 1. An index file is a sequence of these"));
        golden.binary::<Header>(
            |header| header.encode(binding),
            |bytes| Header::decode(binding, bytes).unwrap().unwrap(),
        );

        golden.heading("A whole chunk");
        let entry = |ledger, id, text| Entry { ledger: LedgerId(ledger), id, payload: Payload::new(text) };
        let chunk = Chunk::from_iter([entry(2, 7, "c"), entry(1, 0, "a"), entry(1, 1, "bb")]);
        let (_, bytes) = chunk.encode(binding, 64, 64, 1024);
        golden.bytes("At offset 64: ledger 1 has 0 = a and 1 = bb, and ledger 2 has 7 = c", &bytes);
        let (_, bytes) = Chunk::from_iter([dated(0)]).encode(binding, 64, 64, 1024);
        golden.bytes("At offset 64: ledger 1 has 0 = a, appended at 1,800,000,000,000", &bytes);
        golden.heading("Limits that a reader relies on, and file names");
        golden.value("entries in a run", RUN_ENTRIES_MAX);
        let file = File::new(ClusterId(1), key, State::default());
        golden.value("files", [&file.name, &file.index_name()]);
        golden.check();
    }
}
