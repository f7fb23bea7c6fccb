//! The records of a batch of version 2, whose entries have no time. These types never change.

use bytes::Bytes;
use formats::{JOURNAL, Unreadable};
use ledger::{AppendTime, EntryId, Extent, LedgerId, Payload};
use serde::Deserialize;

use crate::Key;

type Record<E> = (Key, Vec<E>, Vec<(LedgerId, Extent)>);

#[derive(Deserialize)]
struct Entry {
    ledger: LedgerId,
    id: EntryId,
    #[serde(with = "postcard::fixint::le")]
    crc: u32,
    bytes: Bytes,
}

/// Decodes the record at the start of `bytes`, and returns the rest.
pub(super) fn take_record(bytes: &[u8]) -> Result<(Record<ledger::Entry>, &[u8]), Unreadable> {
    let ((key, entries, confirmed_ends), rest) = JOURNAL.take::<Record<Entry>>(bytes)?;
    let convert = |Entry { ledger, id, crc, bytes }| ledger::Entry {
        ledger,
        id,
        payload: Payload { crc, time: AppendTime::NONE, bytes },
    };
    Ok(((key, entries.into_iter().map(convert).collect(), confirmed_ends), rest))
}
