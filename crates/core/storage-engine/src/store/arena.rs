//! Entries in the order in which they came, packed into blocks.
//!
//! A node takes entries for thousands of ledgers, a few each. Filing every one under its ledger as it arrives, in
//! an allocation of its own, costs a chain of cache misses. So they are appended here, and sorted later in bulk. An
//! arena is small enough to search from end to end.

use bytes::Bytes;
use ledger::{AppendTime, Entry, EntryId, EntryRef, LedgerId, Payload};

const BLOCK_BYTES: usize = 8 << 10;
/// A payload this large is a block by itself, which a read can share.
const OWN_BLOCK_BYTES: usize = BLOCK_BYTES / 4;

/// Where an entry lies in its arena.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slot {
    pub ledger: LedgerId,
    pub id: EntryId,
    pub crc: u32,
    pub time: AppendTime,
    pub length: u32,
    block: u32,
    /// `None` if the payload has its own block.
    start: Option<u16>,
}

/// May hold an entry more than once.
#[derive(Clone, Debug, Default)]
pub(crate) struct Arena {
    slots: Vec<Slot>,
    full_blocks: Vec<Vec<u8>>,
    open_block: Vec<u8>,
    own_blocks: Vec<Bytes>,
}

impl Arena {
    /// About what an entry takes in an arena, or in a file.
    pub fn cost(entry: &EntryRef) -> u64 {
        (entry.bytes.len() + size_of::<Slot>()) as u64
    }

    pub fn push(&mut self, EntryRef { ledger, id, crc, time, bytes }: EntryRef) {
        let length = bytes.len();
        let (block, start) = if length >= OWN_BLOCK_BYTES {
            self.own_blocks.push(Bytes::copy_from_slice(bytes));
            (self.own_blocks.len() - 1, None)
        } else {
            if self.open_block.len() + length > BLOCK_BYTES {
                let next = Vec::with_capacity(BLOCK_BYTES);
                self.full_blocks.push(std::mem::replace(&mut self.open_block, next));
            }
            self.open_block.extend_from_slice(bytes);
            (self.full_blocks.len(), Some((self.open_block.len() - length) as u16))
        };
        self.slots.push(Slot { ledger, id, crc, time, length: length as u32, block: block as u32, start });
    }

    /// The sum of its entries' [costs](Self::cost), counted afresh.
    pub fn recount_cost(&self) -> u64 {
        self.slots.iter().map(|slot| u64::from(slot.length) + size_of::<Slot>() as u64).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn slots(&self) -> &[Slot] {
        &self.slots
    }

    /// The `wanted` slots by ledger and id, each entry once.
    pub fn sorted(&self, wanted: impl Fn(&Slot) -> bool) -> Vec<Slot> {
        let mut slots: Vec<_> = self.slots.iter().copied().filter(wanted).collect();
        slots.sort_by_key(|slot| (slot.ledger, slot.id));
        slots.dedup_by_key(|slot| (slot.ledger, slot.id));
        slots
    }

    pub fn bytes(&self, slot: &Slot) -> &[u8] {
        let Some(start) = slot.start else { return &self.own_blocks[slot.block as usize] };
        let block = self.full_blocks.get(slot.block as usize).unwrap_or(&self.open_block);
        &block[start.into()..][..slot.length as usize]
    }

    pub fn entry(&self, slot: &Slot) -> Entry {
        let bytes = match slot.start {
            Some(_) => Bytes::copy_from_slice(self.bytes(slot)),
            None => self.own_blocks[slot.block as usize].clone(),
        };
        Entry { ledger: slot.ledger, id: slot.id, payload: Payload { crc: slot.crc, time: slot.time, bytes } }
    }
}

impl FromIterator<Entry> for Arena {
    fn from_iter<I: IntoIterator<Item = Entry>>(entries: I) -> Self {
        let mut arena = Self::default();
        for entry in entries {
            arena.push(entry.to_ref());
        }
        arena
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_of_every_size_come_back_sorted_and_once() {
        let entry = |id: u64| Entry {
            ledger: LedgerId(1),
            id,
            payload: Payload { time: AppendTime(id), ..Payload::new(vec![id as u8; id as usize * 16]) },
        };
        let arena: Arena = (0..200).rev().chain(50..150).map(entry).collect();
        let sorted: Vec<_> = arena.sorted(|_| true).iter().map(|slot| arena.entry(slot)).collect();
        assert_eq!(sorted, (0..200).map(entry).collect::<Vec<_>>());
    }
}
