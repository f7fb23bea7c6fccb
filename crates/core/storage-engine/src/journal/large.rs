//! The record of one large entry, which a chunk can use where it lies. It is of level 2.
//!
//! | bytes | field |
//! |---|---|
//! | 5 | ones, with which no other record can begin, so that a build of level 1 refuses the batch |
//! | | the [`Head`], in postcard |
//! | 16 | what precedes the entry's payload in a chunk. The journal does not read it. |
//! | | the payload |

use bytes::Bytes;
use formats::{JOURNAL, Unreadable};
use ledger::{AppendTime, Entry, EntryId, EntryRef, Key, LedgerId, Payload, protocol};
use serde::{Deserialize, Serialize};

pub(super) const MARK: [u8; 5] = [u8::MAX; 5];
pub(crate) type Prefix = [u8; 16];

#[derive(Debug, Serialize, Deserialize)]
struct Head {
    key: Key,
    ledger: LedgerId,
    id: EntryId,
    crc: u32,
    time: AppendTime,
    length: u32,
}

/// Where a large entry lies with its prefix: in its batch at first, and once that is synced, in its segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Placed {
    pub key: Key,
    pub ledger: LedgerId,
    pub id: EntryId,
    pub offset: u64,
    pub bytes: u32,
}

/// All of the record that comes before the prefix.
pub(super) fn head_of(key: Key, &EntryRef { ledger, id, crc, time, bytes }: &EntryRef) -> Vec<u8> {
    let mut head = Vec::with_capacity(64);
    head.extend(MARK);
    protocol::put(&Head { key, ledger, id, crc, time, length: bytes.len() as u32 }, &mut head);
    head
}

/// The record whose mark has just been passed, and what follows it.
pub(super) fn take_record(bytes: &[u8]) -> Result<(Key, Entry, &[u8]), Unreadable> {
    let (Head { key, ledger, id, crc, time, length }, rest) = JOURNAL.take(bytes)?;
    let (payload, rest) = rest
        .get(size_of::<Prefix>()..)
        .and_then(|rest| rest.split_at_checked(length as usize))
        .ok_or_else(|| JOURNAL.undecodable("a large entry is longer than its batch"))?;
    let payload = Payload { crc, time, bytes: Bytes::copy_from_slice(payload) };
    Ok((key, Entry { ledger, id, payload }, rest))
}
