//! A pack's bytes: blocks end to end, each of which is LZ4's block format around some entries.

use std::ops::Range;

use bytes::Bytes;
use ledger::archive::{Block, Order, Pack};
use ledger::protocol::put;
use ledger::{AppendTime, Entry, EntryId, LedgerId, Payload};
use serde::{Deserialize, Serialize};

use crate::layout;

/// One entry. The head has its ledger and its ID.
#[derive(Serialize, Deserialize)]
struct Stored<'a> {
    #[serde(with = "postcard::fixint::le")]
    crc: u32,
    time: AppendTime,
    #[serde(with = "serde_bytes")]
    bytes: &'a [u8],
}

/// A block that has been fetched and checked.
#[derive(Debug)]
pub(crate) struct Unpacked {
    bytes: Vec<u8>,
    starts: Vec<u32>,
}

/// What it takes to fetch a block and to check it.
#[derive(Clone, Debug)]
pub(crate) struct Shape {
    pub place: Range<u64>,
    pub unpacked_bytes: u64,
    pub entries: u64,
    crc: u32,
}

impl Shape {
    pub fn of(block: &Block) -> Self {
        let entries = block.entries.iter().map(|(_, run)| run.end - run.start).sum();
        Self { place: block.place.clone(), unpacked_bytes: block.unpacked_bytes, entries, crc: block.crc }
    }
}

/// Sorts and compresses the entries.
pub(crate) fn pack(entries: &[Vec<Entry>], order: Order, block_bytes: usize) -> (Pack, Vec<u8>) {
    let mut sorted: Vec<_> = entries.iter().flatten().collect();
    // Growing it would copy it, and have twice as many pages cleared.
    let mut packed = Vec::with_capacity(
        sorted.iter().map(|entry| size_of::<Stored>() + entry.payload.bytes.len() * 65 / 64).sum(),
    );
    let (mut blocks, mut unpacked, mut scratch) = (Vec::new(), Vec::new(), Vec::new());
    for block in layout::arrange(&mut sorted, order, block_bytes) {
        let mut entries: Vec<(LedgerId, Range<EntryId>)> = Vec::new();
        unpacked.clear();
        for Entry { ledger, id, payload } in block {
            put(&Stored { crc: payload.crc, time: payload.time, bytes: &payload.bytes }, &mut unpacked);
            match entries.last_mut() {
                Some((last, run)) if last == ledger && run.end == *id => run.end += 1,
                _ => entries.push((*ledger, *id..id + 1)),
            }
        }
        scratch.resize(lz4_flex::block::get_maximum_output_size(unpacked.len()), 0);
        let length =
            lz4_flex::block::compress_into(&unpacked, &mut scratch).expect("there is room for the worst");
        let start = packed.len() as u64;
        packed.extend_from_slice(&scratch[..length]);
        blocks.push(Block {
            entries,
            place: start..packed.len() as u64,
            unpacked_bytes: unpacked.len() as u64,
            crc: crc_fast::crc32_iscsi(&scratch[..length]),
        });
    }
    (Pack { blocks }, packed)
}

impl Unpacked {
    /// `None` unless these are the bytes of that block.
    pub fn new(block: &Shape, packed: &[u8]) -> Option<Self> {
        if crc_fast::crc32_iscsi(packed) != block.crc {
            return None;
        }
        let bytes = lz4_flex::block::decompress(packed, block.unpacked_bytes as usize).ok()?;
        let (mut starts, mut rest) = (Vec::new(), &bytes[..]);
        while !rest.is_empty() {
            starts.push((bytes.len() - rest.len()) as u32);
            rest = postcard::take_from_bytes::<Stored>(rest).ok()?.1;
        }
        (starts.len() as u64 == block.entries).then_some(Self { bytes, starts })
    }

    /// A copy of its entry at this place, which must not keep the whole block in memory.
    pub fn payload(&self, place: usize) -> Payload {
        let Stored { crc, time, bytes } = postcard::from_bytes(&self.bytes[self.starts[place] as usize..])
            .expect("it has been decoded once");
        Payload { crc, time, bytes: Bytes::copy_from_slice(bytes) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_block() {
        let payload = Payload { crc: 0x0403_0201, time: AppendTime(5), bytes: "ab".into() };
        let (pack, bytes) =
            pack(&[vec![Entry { ledger: LedgerId(1), id: 0, payload: payload.clone() }]], Order::Time, 100);
        assert_eq!(bytes, [0x80, 1, 2, 3, 4, 5, 2, b'a', b'b']);
        assert_eq!(Unpacked::new(&Shape::of(&pack.blocks[0]), &bytes).unwrap().payload(0), payload);
    }
}
