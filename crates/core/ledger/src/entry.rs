//! What ledgers hold.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{EntryId, GenerationId, LedgerId, WallTime};

/// When an entry first left its owner for the seats, by that owner's clock. Under one owner it never falls from one ticket
/// to the next. Every copy of the entry has the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AppendTime(pub u64);

impl AppendTime {
    /// That of an entry which has not left yet, or is of format 2.
    pub const NONE: Self = Self(0);

    /// The time, unless it is [none](Self::NONE).
    pub fn get(self) -> Option<WallTime> {
        (self != Self::NONE).then_some(WallTime(self.0))
    }
}

/// An entry's bytes with their CRC32C. For a message it is the client's own checksum, so one
/// number guards the whole way from the producer to the disk and on to the consumer.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    /// Computed once, where the entry was made, and checked at every step after that.
    #[serde(with = "postcard::fixint::le")]
    pub crc: u32,
    /// The [log](crate::log::Log::append) sets it. Frames and files guard it with checksums of their own.
    pub time: AppendTime,
    /// A message as its producer sent it, or a record of the state ledger.
    pub bytes: Bytes,
}

impl Payload {
    /// Computes the checksum. A message already has one, and does not come this way.
    pub fn new(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        Self::with_crc(crc_fast::crc32_iscsi(&bytes), bytes)
    }

    /// For bytes that have their checksum already.
    #[inline]
    pub fn with_crc(crc: u32, bytes: Bytes) -> Self {
        Self { crc, time: AppendTime::NONE, bytes }
    }

    /// Stands in for an entry that an operator has given up. No real entry is empty.
    pub fn lost() -> Self {
        Self::new(Bytes::new())
    }

    /// Whether this is a [stand-in](Payload::lost), which readers must skip.
    pub fn is_lost(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Checksums all the bytes again.
    pub fn is_intact(&self) -> bool {
        crc_fast::crc32_iscsi(&self.bytes) == self.crc
    }
}

impl fmt::Debug for Payload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}B#{:08x}", self.bytes.len(), self.crc)
    }
}

/// One entry of a generation. Only one payload is ever written under the same ledger and id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The topic's ledger, or the state ledger.
    pub ledger: LedgerId,
    /// Its place in that ledger. Each generation numbers from 0 again.
    pub id: EntryId,
    /// The bytes, which storage never interprets.
    pub payload: Payload,
}

/// An [`Entry`] whose bytes lie elsewhere. The two are encoded alike.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of `Entry` and `Payload`")]
pub struct EntryRef<'a> {
    pub ledger: LedgerId,
    pub id: EntryId,
    #[serde(with = "postcard::fixint::le")]
    pub crc: u32,
    pub time: AppendTime,
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

impl Entry {
    /// The same entry, without a copy.
    #[inline]
    pub fn to_ref(&self) -> EntryRef<'_> {
        let Payload { crc, time, ref bytes } = self.payload;
        EntryRef { ledger: self.ledger, id: self.id, crc, time, bytes }
    }
}

impl EntryRef<'_> {
    /// Copies the bytes.
    pub fn to_entry(&self) -> Entry {
        let Self { ledger, id, crc, time, bytes } = *self;
        Entry { ledger, id, payload: Payload { crc, time, bytes: Bytes::copy_from_slice(bytes) } }
    }

    /// Checksums all the bytes again.
    pub fn is_intact(&self) -> bool {
        crc_fast::crc32_iscsi(self.bytes) == self.crc
    }
}

/// The size of the entries' payloads together.
pub fn payload_bytes(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| entry.payload.bytes.len() as u64).sum()
}

/// Some entries of a generation: for each ledger, sorted ranges that do not overlap.
pub type Ranges = BTreeMap<LedgerId, Vec<Range<EntryId>>>;

/// The length of a ledger or of a prefix of it.
///
/// The confirmed prefix is called the ledger's *confirmed end*. It is BookKeeper's last add confirmed, and Kafka's
/// high watermark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent {
    /// How many entries it has, which is also the ID of the next.
    pub entries: u64,
    /// The sum of their payloads' sizes.
    pub bytes: u64,
}

impl Extent {
    /// Grows the prefix by one entry.
    pub fn push(&mut self, payload: &Payload) {
        self.entries += 1;
        self.bytes += payload.bytes.len() as u64;
    }
}

/// An entry's place in its chain of ledgers. Clients see it as the message ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The generation that was open when the entry was confirmed.
    pub generation: GenerationId,
    /// Its ID in that generation's ledger.
    pub entry: EntryId,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_stand_in_for_an_entry_that_was_given_up_is_lost() {
        assert_eq!([Payload::lost(), Payload::new("x")].map(|payload| payload.is_lost()), [true, false]);
    }
}
