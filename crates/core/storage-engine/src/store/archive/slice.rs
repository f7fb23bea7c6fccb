//! Where one generation's entries lie, in one chunk or in a group of them.
//!
//! | bytes | an entry |
//! |---|---|
//! | 4 | its length, with the top bit set if there is a time |
//! | 4 | its producer's CRC32C, xor a hash of its generation, ledger, ID and time |
//! | 8 or 0 | the time, which no entry of format 2 has |
//! | | the payload |
//!
//! So a stale or misdirected slice can make a read miss, but never make it return another entry.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, Bytes};
use formats::{CHUNK, Unreadable};
use ledger::{AppendTime, Entry, EntryId, Extent, LedgerId, Payload};
use serde::{Deserialize, Serialize};

use super::binding::Binding;

const HAS_TIME: u32 = 1 << 31;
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

/// How many bytes come before an entry's payload.
pub(super) fn prefix_bytes(payload: &Payload) -> usize {
    if payload.time.get().is_some() { 16 } else { 8 }
}

/// What an entry takes in a run.
pub(super) fn stored_bytes(payload: &Payload) -> u32 {
    (prefix_bytes(payload) + payload.bytes.len()) as u32
}

/// The first [`prefix_bytes`] of these come before the entry's payload.
pub(super) fn prefix(binding: Binding, Entry { ledger, id, payload }: &Entry) -> [u8; 16] {
    let length = payload.bytes.len() as u32 | if payload.time.get().is_some() { HAS_TIME } else { 0 };
    let crc = payload.crc ^ binding.of_entry(*ledger, *id, payload.time);
    (u128::from(length) | u128::from(crc) << 32 | u128::from(payload.time.0) << 64).to_le_bytes()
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

    /// How far into the run an entry starts.
    pub fn offset_of(&self, binding: Binding, bytes: Bytes, id: EntryId) -> u64 {
        let earlier = self.unchecked(binding, bytes).take_while(|entry| entry.id < id);
        earlier.map(|entry| u64::from(stored_bytes(&entry.payload))).sum()
    }

    fn unchecked(&self, binding: Binding, mut bytes: Bytes) -> impl Iterator<Item = Entry> + use<> {
        let ledger = self.ledger;
        self.ids().map_while(move |id| {
            let flagged = bytes.try_get_u32_le().ok()?;
            let stored = bytes.try_get_u32_le().ok()?;
            let time = AppendTime(if flagged & HAS_TIME == 0 { 0 } else { bytes.try_get_u64_le().ok()? });
            let length = (flagged & !HAS_TIME) as usize;
            let bytes = (length <= bytes.len()).then(|| bytes.split_to(length))?;
            let crc = stored ^ binding.of_entry(ledger, id, time);
            Some(Entry { ledger, id, payload: Payload { crc, time, bytes } })
        })
    }
}
