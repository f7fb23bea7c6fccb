//! Where one generation's entries lie, in one chunk or in a group of them.
//!
//! | bytes | an entry |
//! |---|---|
//! | 4 | its length, with the top bit set if there is a time |
//! | 4 | its producer's CRC32C, xor a hash of its generation, ledger, ID and time |
//! | 8 or 0 | the time, which no entry of format 2 has |
//! | | the payload |
//!
//! Since version 4, a small entry has no time of its own if it is at most a minute younger than the one before it in its
//! run. Its first word then has 14 bits of length, 16 of milliseconds since that one, and bit 30 set.
//!
//! So a stale or misdirected slice can make a read miss, but never make it return another entry.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, Bytes};
use formats::{CHUNK, Unreadable};
use ledger::{AppendTime, Entry, EntryId, EntryRef, Extent, LedgerId, Payload};
use serde::{Deserialize, Serialize};

use super::binding::Binding;

const HAS_TIME: u32 = 1 << 31;
const HAS_GAP: u32 = 1 << 30;
const SHORT_LENGTH_BITS: u32 = 14;
/// Bounds the search for the runs that cover an entry.
pub(super) const RUN_ENTRIES_MAX: u16 = 1024;
/// How many chunk numbers a group has. A set of its chunks fits one word.
pub(super) const GROUP_CHUNKS: u64 = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Slice {
    /// By ledger and first entry. They may overlap.
    pub runs: Vec<Run>,
    pub confirmed_ends: BTreeMap<LedgerId, Extent>,
    /// Damage hides some runs. Another try might find them.
    #[serde(skip)]
    pub is_incomplete: bool,
}

/// Consecutive entries of one ledger, side by side in a chunk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Run {
    pub ledger: LedgerId,
    pub first: EntryId,
    pub entries: u16,
    /// The chunk's place in its group.
    pub chunk: u8,
    /// Counted from the start of the chunk's body.
    pub offset: u64,
    pub bytes: u32,
}

impl Slice {
    pub fn check(&self) -> Result<(), Unreadable> {
        let is_sane =
            |run: &Run| (1..=RUN_ENTRIES_MAX).contains(&run.entries) && u64::from(run.chunk) < GROUP_CHUNKS;
        self.runs.iter().all(is_sane).then_some(()).ok_or_else(|| CHUNK.undecodable("a run is out of range"))
    }

    pub fn merge(&mut self, other: &Self) {
        self.runs.extend(&other.runs);
        self.runs.sort_by_key(|run| (run.ledger, run.first));
        raise(&mut self.confirmed_ends, &other.confirmed_ends);
    }

    /// The runs that should hold this entry.
    pub fn covering(&self, ledger: LedgerId, id: EntryId) -> impl Iterator<Item = &Run> {
        let earlier =
            self.runs[..self.runs.partition_point(|run| (run.ledger, run.first) <= (ledger, id))].iter();
        let reach = (ledger, id.saturating_sub(RUN_ENTRIES_MAX.into()));
        let in_reach = earlier.rev().take_while(move |run| (run.ledger, run.first) >= reach);
        in_reach.filter(move |run| run.ledger == ledger && run.ids().contains(&id))
    }

    /// Roughly.
    pub fn memory_bytes(&self) -> u64 {
        (4 * size_of::<Self>() + size_of::<Run>() * (self.runs.capacity() + self.confirmed_ends.len())) as u64
    }
}

/// Raises each of the `known` confirmed ends to the `other` one.
pub(super) fn raise(known: &mut BTreeMap<LedgerId, Extent>, other: &BTreeMap<LedgerId, Extent>) {
    for (&ledger, &end) in other {
        let known = known.entry(ledger).or_default();
        *known = end.max(*known);
    }
}

/// What comes before an entry's payload, but for the checksum.
#[derive(Clone, Copy)]
pub(super) struct Prefix(u32);

impl Prefix {
    /// `earlier` is the time of the entry before it in its run, if there is one.
    #[inline]
    pub fn of(entry: &EntryRef, earlier: Option<AppendTime>) -> Self {
        let length = entry.bytes.len() as u32;
        let gap = earlier.and_then(|earlier| u16::try_from(entry.time.0.checked_sub(earlier.get()?.0)?).ok());
        Self(match gap {
            _ if entry.time.get().is_none() => length,
            Some(gap) if length < 1 << SHORT_LENGTH_BITS => {
                length | u32::from(gap) << SHORT_LENGTH_BITS | HAS_GAP
            }
            _ => length | HAS_TIME,
        })
    }

    #[inline]
    pub fn bytes(self) -> usize {
        if self.0 & HAS_TIME == 0 { 8 } else { 16 }
    }

    /// The first [`Self::bytes`] of these are stored.
    #[inline]
    pub fn encode(self, binding: Binding, entry: &EntryRef) -> [u8; 16] {
        let crc = entry.crc ^ binding.of_entry(entry.ledger, entry.id, entry.time);
        (u128::from(self.0) | u128::from(crc) << 32 | u128::from(entry.time.0) << 64).to_le_bytes()
    }
}

/// What an entry takes in a run, after one with the `earlier` time.
pub(super) fn stored_bytes(entry: &EntryRef, earlier: Option<AppendTime>) -> u32 {
    (Prefix::of(entry, earlier).bytes() + entry.bytes.len()) as u32
}

impl Run {
    pub fn ids(&self) -> Range<EntryId> {
        self.first..self.first.saturating_add(self.entries.into())
    }

    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.bytes.into())
    }

    /// The intact entries from `from` on, given what the chunk holds in the run's place.
    pub fn decode(
        &self,
        binding: Binding,
        bytes: Bytes,
        from: EntryId,
    ) -> impl Iterator<Item = Entry> + use<> {
        self.unchecked(binding, bytes).filter(move |entry| entry.id >= from && entry.payload.is_intact())
    }

    /// How far into the run an entry starts, in a file from before version 4.
    pub fn offset_of(&self, binding: Binding, bytes: Bytes, id: EntryId) -> u64 {
        let earlier = self.unchecked(binding, bytes).take_while(|entry| entry.id < id);
        earlier.map(|entry| u64::from(stored_bytes(&entry.to_ref(), None))).sum()
    }

    fn unchecked(&self, binding: Binding, mut bytes: Bytes) -> impl Iterator<Item = Entry> + use<> {
        let ledger = self.ledger;
        let mut time = AppendTime(0);
        self.ids().map_while(move |id| {
            let flagged = bytes.try_get_u32_le().ok()?;
            let stored = bytes.try_get_u32_le().ok()?;
            let mut length = (flagged & !HAS_TIME) as usize;
            if flagged & HAS_TIME != 0 {
                time.0 = bytes.try_get_u64_le().ok()?;
            } else if flagged & HAS_GAP != 0 {
                time.0 = time.get()?.0.checked_add(((flagged & !HAS_GAP) >> SHORT_LENGTH_BITS).into())?;
                length %= 1 << SHORT_LENGTH_BITS;
            } else {
                time.0 = 0;
            }
            let bytes = (length <= bytes.len()).then(|| bytes.split_to(length))?;
            let crc = stored ^ binding.of_entry(ledger, id, time);
            Some(Entry { ledger, id, payload: Payload { crc, time, bytes } })
        })
    }
}
