//! The second half of a pass: making the new table's rows of what survives, and packing them into blocks.

use ledger::{Payload, WallTime};
use message::{Batched, Body, Metadata};

use super::keys::Key;
use crate::api::ClientQuirks;
use crate::entries::metadata_of;
use crate::shelf::Row;
use crate::stored::{Deletion, RowForm, SavedBlock, SavedLedger, SavedTable};

/// A table that is being written.
#[derive(Debug, Default)]
pub struct Draft {
    pub table: SavedTable,
    /// The latest tombstone that it has left out, of those that no newer value has replaced.
    pub last_deletion: Option<Deletion>,
    /// The block that is being filled.
    rows: Vec<u8>,
    block: SavedBlock,
    /// Whether it has a batch that cannot be opened. That may have any key, so every later tombstone must stay.
    has_sealed_batch: bool,
}

impl Draft {
    /// Whether the present block must be taken before a row of this size is added.
    pub fn lacks_room(&self, bytes: usize, block_bytes: usize) -> bool {
        !self.rows.is_empty() && self.rows.len() + bytes > block_bytes
    }

    /// The size of the present block.
    pub fn block_bytes(&self) -> usize {
        self.rows.len()
    }

    /// Ends the present block, unless it is empty.
    pub fn take_block(&mut self) -> Option<Payload> {
        if self.rows.is_empty() {
            return None;
        }
        let metadata = Metadata { marker_type: Some(SavedBlock::MARKER), ..Metadata::default() };
        let Body { crc, bytes } = Body::compose(&metadata, &self.rows);
        self.rows.clear();
        self.table.blocks.push(std::mem::take(&mut self.block));
        self.table.bytes += bytes.len() as u64;
        Some(Payload { crc, bytes, time: Default::default() })
    }

    /// Adds what survives of a row from this `ledger`. `is_newest` is asked with each message's index and key.
    /// A tombstone in a row that `is_old` was kept for a batch, which may have its key although it can be opened by now.
    pub fn sift(
        &mut self,
        row: Row,
        ledger: &SavedLedger,
        is_old: bool,
        mut is_newest: impl FnMut(u32, Key) -> bool,
    ) {
        let metadata = metadata_of(&row.body);
        let keeps_tombstones =
            (is_old || self.has_sealed_batch) && !probe::planted(probe::Bug::DropEveryTombstone);
        let stored = match (&row.form, metadata.batch_size) {
            (RowForm::Thinned(indexes), _) => indexes.len(),
            (_, Some(size)) if metadata.chunk.is_none() => size as usize,
            _ => {
                let is_deletion = || metadata.chunk.is_none() && row.body.is_tombstone(&metadata);
                if Key::of(&metadata).is_some_and(|key| is_newest(0, key)) {
                    if keeps_tombstones || !is_deletion() {
                        self.add(row, ledger);
                    } else {
                        self.note_deletion(row.offset, 0, ledger);
                    }
                }
                return;
            }
        };
        let batch = row.body.fully_uncompressed(&metadata);
        let Some(messages) = batch.as_ref().and_then(|batch| Batched::all_of(batch, stored)) else {
            probe::reached("compaction: a batch cannot be opened");
            self.has_sealed_batch = true;
            return self.add(row, ledger);
        };
        let candidates: Vec<(u32, Batched)> = match &row.form {
            RowForm::Thinned(indexes) => indexes.iter().copied().zip(messages).collect(),
            RowForm::Masked(indexes) => {
                indexes.iter().map(|&index| (index, messages[index as usize])).collect()
            }
            RowForm::Whole | RowForm::EarlyChunk { .. } => (0..).zip(messages).collect(),
        };
        let (mut indexes, mut survivors) = (Vec::new(), Vec::new());
        for &(index, message) in &candidates {
            if !Key::of_batched(&message).is_some_and(|key| is_newest(index, key)) {
                continue;
            }
            if keeps_tombstones || !message.is_tombstone(&metadata) {
                indexes.push(index);
                survivors.push(message);
            } else {
                self.note_deletion(row.offset, index, ledger);
            }
        }
        if indexes.len() == candidates.len() {
            self.add(row, ledger);
        } else if !indexes.is_empty() {
            self.add(reduced(&row, indexes, &survivors), ledger);
        }
    }

    fn note_deletion(&mut self, offset: u64, index: u32, ledger: &SavedLedger) {
        let id = ledger.id_of(offset);
        self.last_deletion = Some(Deletion { offset, id: (id.ledger, id.entry), index });
    }

    fn add(&mut self, row: Row, ledger: &SavedLedger) {
        let metadata = metadata_of(&row.body);
        let messages = row.survivors().map_or(metadata.message_count() as usize, <[u32]>::len);
        if !matches!(row.form, RowForm::EarlyChunk { .. }) {
            self.table.messages += messages as u64;
        }
        self.table.hides_messages |= row.hides_messages();
        self.table.ledgers.pop_if(|last| last.offsets.start == ledger.offsets.start);
        self.table.ledgers.push(SavedLedger { offsets: ledger.offsets.start..row.offset + 1, ..*ledger });
        self.block = SavedBlock {
            last: row.offset,
            last_batch_size: row
                .survivors()
                .and_then(<[u32]>::last)
                .map(|last| last + 1)
                .or(metadata.batch_size),
            published: self.block.published.max(WallTime(metadata.publish_time)),
        };
        row.write(&mut self.rows);
    }
}

/// A batch of which only some messages survive. It stays whole if it would grow, by losing its compression, in the table
/// or beyond what every consumer takes.
fn reduced(row: &Row, indexes: Vec<u32>, survivors: &[Batched]) -> Row {
    let (thinned, bytes) = (row.body.thinned_to(survivors), row.body.bytes.len());
    let would_grow = thinned.bytes.len() > bytes
        || thinned.bytes_with_placeholders(&indexes) > bytes.max(ClientQuirks::SHARED_SIZE_MIN);
    if would_grow && !matches!(row.form, RowForm::Thinned(_)) {
        Row { offset: row.offset, form: RowForm::Masked(indexes), body: row.body.clone() }
    } else {
        Row { offset: row.offset, form: RowForm::Thinned(indexes), body: thinned }
    }
}
