//! An entry as a server delivers it.

use std::fmt;

use message::{Body, Metadata};

use crate::error::{Error, Result};

/// An entry's place on one server. The IDs of two servers have nothing to do with each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub struct Id {
    /// The ledger that holds the entry.
    #[prost(int64, tag = "1")]
    pub ledger: i64,
    /// The entry's number in it.
    #[prost(int64, tag = "2")]
    pub entry: i64,
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.ledger, self.entry)
    }
}

/// Which messages of an entry are not acked, in a form that is the same whichever server has said it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Bits {
    /// All of them.
    #[default]
    All,
    /// Those whose bit is set. At least one is clear, and there is a word for each 64 messages.
    Some(Vec<u64>),
}

impl Bits {
    /// Reads the `ack_set` of a delivery that holds `count` messages. Servers leave out its last words if they are zero.
    pub fn of(ack_set: &[i64], count: u32) -> Self {
        if ack_set.is_empty() {
            return Self::All;
        }
        let full = |word: u32| u64::MAX >> (64 - (count - word * 64).min(64));
        let given = |word: u32| ack_set.get(word as usize).map_or(0, |bits| bits.cast_unsigned());
        let words = 0..count.div_ceil(64);
        if words.clone().all(|word| given(word) & full(word) == full(word)) {
            return Self::All;
        }
        Self::Some(words.map(|word| given(word) & full(word)).collect())
    }

    /// Whether no message is left. Such an entry counts as acked, although its server still holds it against the subscription.
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Some(words) if words.iter().all(|&word| word == 0))
    }

    /// The messages that both have.
    pub fn common_with(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::All, fewer) | (fewer, Self::All) => fewer.clone(),
            (Self::Some(own), Self::Some(other)) => {
                Self::Some(own.iter().zip(other).map(|(own, other)| own & other).collect())
            }
        }
    }

    /// Whether it has every message that `other` has.
    pub fn includes(&self, other: &Self) -> bool {
        self.common_with(other) == *other
    }
}

/// One message, batch or chunk.
#[derive(Clone, Debug)]
pub struct Entry {
    /// Its place on the server that has delivered it.
    pub id: Id,
    /// What the subscription has not acked of it.
    pub unacked: Bits,
    /// Its metadata and its payload.
    pub body: Body,
}

impl Entry {
    pub(crate) fn metadata(&self) -> Result<Metadata<'_>> {
        self.body
            .metadata()
            .map_err(|error| Error::Refused(format!("entry {} cannot be read: {error}", self.id)))
    }

    /// Whether it ends a message. A chunked message is known by its last chunk, on both servers.
    pub(crate) fn is_final(&self) -> Result<bool> {
        Ok(self.metadata()?.chunk.is_none_or(|chunk| chunk.is_last()))
    }

    /// A checksum of what an entry and its copy have in common.
    pub(crate) fn digest(&self) -> Result<u64> {
        let metadata = self.metadata()?;
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
        digest.update(&metadata.publish_time.to_le_bytes());
        digest.update(&metadata.sequence_id.to_le_bytes());
        digest.update(metadata.producer_name.as_bytes());
        digest.update(self.body.payload().expect("the metadata was read"));
        Ok(digest.finalize())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_an_ack_set_has_one_form() {
        assert_eq!(Bits::of(&[], 70), Bits::All);
        assert_eq!(Bits::of(&[-1, 63], 70), Bits::All);
        assert_eq!(Bits::of(&[-1], 64), Bits::All);
        assert_eq!(Bits::of(&[-1], 70), Bits::of(&[-1, 64, 5], 70));
        assert_eq!(Bits::of(&[-2], 3), Bits::Some(vec![6]));
        assert!(Bits::of(&[8], 3).is_empty());
        assert!(
            Bits::of(&[6], 3).includes(&Bits::of(&[2], 3)) && !Bits::of(&[6], 3).includes(&Bits::of(&[3], 3))
        );
    }
}
