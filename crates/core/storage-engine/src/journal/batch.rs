//! One write to the journal: a header, records, and padding up to a block.
//!
//! The checksum covers the cluster and the batch's place. So what a recycled segment still holds from
//! its earlier life is never replayed, and neither is a message that was made to look like a batch.
//!
//! | bytes | field |
//! |---|---|
//! | 3 | `LLJ` |
//! | 1 | the version, counted from ASCII `0` |
//! | 4 | CRC32C of the cluster, the offset, the version, and all that follows |
//! | 8 | the segment |
//! | 8 | the batch's number, from 1 at each start |
//! | 4 | the length of the records |
//!
//! Every version keeps this header, so that any build can tell another version's batch from a damaged one.

use bytes::{Buf, BufMut};
use formats::{JOURNAL, Unreadable};
use ledger::{ClusterId, Entry, EntryRef, Extent, LedgerId};

use super::large::{self, Placed, Prefix};
use super::{SegmentId, version_2};
use crate::Key;
use crate::aligned::Aligned;

const MAGIC: &[u8; 3] = b"LLJ";
pub(super) const HEADER_BYTES: usize = 28;

/// A batch holds a sequence of these, which makes every type in them part of [`JOURNAL`]. An append arrives
/// [laid out as one](ledger::protocol::AppendRef::record). A [`large`] entry may have a record of its own.
pub(crate) type Record = (Key, Vec<Entry>, Vec<(LedgerId, Extent)>);

/// Batches are numbered without gaps, so that replay can tell when one is missing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BatchNumber(u64);

impl BatchNumber {
    pub const FIRST: Self = Self(1);

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Where a batch lies in the journal.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place {
    pub segment: SegmentId,
    pub offset: u64,
}

#[derive(Debug)]
pub(crate) struct Batch {
    pub number: BatchNumber,
    bytes: Aligned,
    placed: Vec<Placed>,
}

/// A batch as replay finds it.
pub(super) struct Found<'a> {
    pub number: BatchNumber,
    /// Without the padding.
    pub length: usize,
    version: u8,
    records: &'a [u8],
}

impl Default for Batch {
    fn default() -> Self {
        Self::new(BatchNumber::FIRST, Aligned::default())
    }
}

impl Batch {
    /// Reuses the memory of `bytes`.
    pub fn new(number: BatchNumber, mut bytes: Aligned) -> Self {
        bytes.resize(HEADER_BYTES);
        Self { number, bytes, placed: Vec::new() }
    }

    /// Adds the bytes of one [`Record`].
    pub fn push(&mut self, record: &[u8]) {
        self.bytes.extend(record);
    }

    /// Adds the record of a large entry.
    pub fn push_large(&mut self, key: Key, entry: &EntryRef, prefix: &Prefix) {
        self.bytes.extend(&large::head_of(key, entry));
        let (offset, bytes) = (self.bytes.len() as u64, (prefix.len() + entry.bytes.len()) as u32);
        self.placed.push(Placed { key, ledger: entry.ledger, id: entry.id, offset, bytes });
        self.bytes.extend(prefix);
        self.bytes.extend(entry.bytes);
    }

    /// Where its large entries lie, if it lies at this offset.
    pub fn placed_at(&self, offset: u64) -> impl Iterator<Item = Placed> {
        self.placed.iter().map(move |placed| Placed { offset: offset + placed.offset, ..*placed })
    }

    pub fn record_bytes(&self) -> u64 {
        (self.bytes.len() - HEADER_BYTES) as u64
    }

    pub fn padded_bytes(&self, block_bytes: u64) -> u64 {
        (self.bytes.len() as u64).next_multiple_of(block_bytes)
    }

    pub fn into_memory(self) -> Aligned {
        self.bytes
    }

    /// Fills in the header for `place`, pads the batch, and calls `write` with the result. The padding is taken off
    /// again, in case the write must be retried.
    pub fn sealed<T>(
        &mut self,
        cluster: ClusterId,
        place: Place,
        block_bytes: u64,
        write: impl FnOnce(&[u8]) -> T,
    ) -> T {
        let length = self.bytes.len();
        let mut header = &mut self.bytes[..HEADER_BYTES];
        header.put_slice(MAGIC);
        header.put_u8(b'0' + JOURNAL.version);
        header.put_u32_le(0);
        header.put_u64_le(place.segment.0);
        header.put_u64_le(self.number.0);
        header.put_u32_le((length - HEADER_BYTES) as u32);
        let crc = checksum(cluster, place, JOURNAL.version, &self.bytes[8..]);
        self.bytes[4..8].copy_from_slice(&crc.to_le_bytes());
        self.bytes.resize(self.padded_bytes(block_bytes) as usize);
        let result = write(&self.bytes);
        self.bytes.resize(length);
        result
    }
}

impl<'a> Found<'a> {
    /// The batch at the start of `bytes`, in whatever version, if one was written at `place` and is intact.
    pub fn at(cluster: ClusterId, place: Place, bytes: &'a [u8]) -> Option<Self> {
        let length = Self::claimed_length(place, bytes)?;
        let batch = bytes.get(..length)?;
        let version = batch[MAGIC.len()].wrapping_sub(b'0');
        let crc = (&batch[4..]).get_u32_le();
        let number = BatchNumber((&batch[16..]).get_u64_le());
        let is_intact = checksum(cluster, place, version, &batch[8..]) == crc;
        is_intact.then_some(Self { number, length, version, records: &batch[HEADER_BYTES..] })
    }

    /// The length that the batch at the start of `bytes` claims to have, if it claims to be of this segment.
    pub fn claimed_length(place: Place, bytes: &[u8]) -> Option<usize> {
        let header = bytes.get(..HEADER_BYTES).filter(|header| header.starts_with(MAGIC))?;
        let is_current = (&header[8..]).get_u64_le() == place.segment.0;
        is_current.then(|| HEADER_BYTES + (&header[24..]).get_u32_le() as usize)
    }

    /// All of its records, or an error: if one does not decode, those before it may have been misread too.
    pub fn records(&self) -> Result<Vec<Record>, Unreadable> {
        JOURNAL.check(self.version)?;
        let mut records = Vec::new();
        let mut rest = self.records;
        while !rest.is_empty() {
            let (record, after) = match rest.strip_prefix(&large::MARK) {
                Some(marked) => large::take_record(marked)
                    .map(|(key, entry, after)| ((key, vec![entry], Vec::new()), after))?,
                None if self.version == 2 => version_2::take_record(rest)?,
                None => JOURNAL.take(rest)?,
            };
            records.push(record);
            rest = after;
        }
        Ok(records)
    }
}

fn checksum(cluster: ClusterId, place: Place, version: u8, bytes: &[u8]) -> u32 {
    let context = [cluster.0.to_le_bytes(), place.offset.to_le_bytes()];
    let mut crc = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    crc.update(context.as_flattened());
    // Version 1 left its number out. Its batches must still be recognised, in order to be refused.
    if version != 1 {
        crc.update(&[version]);
    }
    crc.update(bytes);
    crc.finalize() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_batch() {
        let mut golden = golden::Golden::new(formats::JOURNAL, "batches");
        golden.heading("Batch 3, at offset 8,192 of segment 2 in cluster 1, padded to 16 bytes");
        let place = Place { segment: SegmentId(2), offset: 8192 };
        let encode = |record: &Record| {
            let mut batch = Batch::new(BatchNumber(3), Aligned::default());
            batch.push(&postcard::to_stdvec(record).unwrap());
            batch.sealed(ClusterId(1), place, 16, <[u8]>::to_vec)
        };
        golden.binary(encode, |bytes| {
            Found::at(ClusterId(1), place, bytes).unwrap().records().unwrap().remove(0)
        });
        golden.heading("The same batch with the record of a large entry");
        let (mut batch, (key, entry)) =
            (Batch::new(BatchNumber(3), Aligned::default()), golden::sample::<(Key, Entry)>());
        batch.push_large(key, &entry.to_ref(), &[0xee; 16]);
        let bytes = batch.sealed(ClusterId(1), place, 16, <[u8]>::to_vec);
        golden.bytes(format_args!("{key:?} {entry:?}"), &bytes);
        assert_eq!(
            Found::at(ClusterId(1), place, &bytes).unwrap().records().unwrap(),
            [(key, vec![entry], vec![])]
        );
        assert!(JOURNAL.take::<Record>(&bytes[HEADER_BYTES..]).is_err(), "level 1 must refuse it");
        golden.heading("File names");
        golden.value("segment 2", place.segment.name());
        golden.check();
    }
}
