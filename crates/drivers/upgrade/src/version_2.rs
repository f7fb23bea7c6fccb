//! Version 2 of the metadata, where it differs from version 3.
//!
//! A record was the byte 2 and its fields, without a checksum inside. The fields of every record but a shard's are also
//! those of version 3, which only adds some at the end.

use formats::{METADATA, UPGRADED_FROM};
use ledger::lineage::Fork;
use ledger::{Epoch, GenerationFormat, GenerationId, Owner, Revision, Seat, SwapId, Tenure};
use metadata::encoding::{self, Flaw};
use metadata::kv::Item;
use serde::Deserialize;

/// Whether the record has yet to be converted. One of version 3 whose first byte is damaged must stay damaged.
pub fn is_left(item: &Item) -> bool {
    matches!(encoding::unseal(&item.key, &item.value), Err(Flaw::Unreadable(_)))
}

/// `None` if its first byte is damaged.
pub fn fields(item: &Item) -> Option<&[u8]> {
    item.value.strip_prefix(&[UPGRADED_FROM])
}

/// Whether a record fails the checksum that lies under a key of its own.
///
/// Some builds wrote the record alone, so a checksum says nothing of a record with a later revision. Others then added a
/// checksum that names the record's revision.
pub fn is_damaged(record: &Item, checksum: &Item) -> bool {
    let crc = crc32c::crc32c(&record.value);
    let fields = fields(checksum).unwrap_or_default();
    if record.revision < checksum.revision {
        METADATA.decode::<(Revision, u32)>(fields) != Ok((record.revision, crc))
    } else {
        record.revision == checksum.revision && METADATA.decode::<u32>(fields) != Ok(crc)
    }
}

#[derive(Deserialize)]
pub struct ShardRecord {
    epoch: Epoch,
    owner: Owner,
    open: Option<OpenGeneration>,
    written_by: SwapId,
    fork: Option<Box<Fork>>,
    given_up_below: GenerationId,
}

#[derive(Deserialize)]
struct OpenGeneration {
    id: GenerationId,
    tenure: Tenure,
    seats: Vec<Option<Seat>>,
}

impl From<ShardRecord> for ledger::ShardRecord {
    fn from(ShardRecord { epoch, owner, open, written_by, fork, given_up_below }: ShardRecord) -> Self {
        let open = open.map(|OpenGeneration { id, tenure, seats }| ledger::OpenGeneration {
            id,
            tenure,
            seats,
            format: GenerationFormat::V2,
        });
        Self { epoch, owner, open, written_by, fork, given_up_below, predecessor: None }
    }
}
