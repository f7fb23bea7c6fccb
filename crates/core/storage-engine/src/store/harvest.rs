//! The answer to a gather, while it is collected from memory and from the archive.

use bytes::Bytes;
use ledger::protocol::{EntryKey, Gather, ReadId, ReadResult};
use ledger::{Entry, Key, Payload};

use super::answers::ANSWER_BYTES_MAX;

#[derive(Debug)]
pub(crate) struct Harvest {
    pub key: Key,
    id: ReadId,
    /// In order, unless the request was malformed. Some entries are then merely not found.
    wanted: Vec<EntryKey>,
    found: Vec<Option<Payload>>,
    room: u64,
}

impl Harvest {
    pub fn new(Gather { read, more }: &Gather) -> Self {
        let wanted: Vec<_> = read.span.with(more).take(Gather::ENTRIES_MAX).collect();
        let room = u64::from(read.span.bytes_max).clamp(1, ANSWER_BYTES_MAX);
        Self { key: read.key(), id: read.id, found: vec![None; wanted.len()], wanted, room }
    }

    /// The entries that it would still take, in order. There is always room for the first.
    pub fn missing(&self) -> impl Iterator<Item = EntryKey> {
        let all = self.wanted.iter().zip(&self.found).take(if self.room > 0 { usize::MAX } else { 1 });
        all.filter(|(_, found)| found.is_none()).map(|(&entry, _)| entry)
    }

    pub fn is_complete(&self) -> bool {
        self.missing().next().is_none()
    }

    /// Takes an entry, if it is missing.
    pub fn offer(&mut self, name: EntryKey, entry: impl FnOnce() -> Entry) {
        if let Ok(index) = self.wanted.binary_search(&name)
            && self.found[index].is_none()
            && (self.room > 0 || index == 0)
        {
            let payload = entry().payload;
            self.room = self.room.saturating_sub(payload.bytes.len() as u64);
            self.found[index] = Some(payload);
        }
    }

    /// The same for an entry that is a small part of a transfer, which it must not keep in memory.
    pub fn offer_copy(&mut self, mut entry: Entry) {
        self.offer((entry.ledger, entry.id), || {
            entry.payload.bytes = Bytes::copy_from_slice(&entry.payload.bytes);
            entry
        });
    }

    pub fn into_result(self) -> ReadResult {
        let payloads = self.found.into_iter().map(|found| found.unwrap_or_else(Payload::lost)).collect();
        ReadResult { id: self.id, shard: self.key.shard, payloads }
    }
}
