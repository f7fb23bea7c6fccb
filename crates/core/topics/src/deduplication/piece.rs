//! What tells the chunks of one message from those of another.

use message::Metadata;

use super::fingerprint::HashKey;

/// What a chunk says of itself and of its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The hash of the message's uuid, which is its producer's name and its sequence number. It is a stored format.
    pub uuid: u64,
    pub index: u32,
    pub count: u32,
    /// The size of the whole message.
    pub bytes: u32,
    pub publish_time: u64,
}

impl Piece {
    /// `None` unless the entry is a chunk.
    pub fn of(metadata: &Metadata) -> Option<Self> {
        let chunk = metadata.chunk?;
        Some(Self {
            // It needs no secret, since any producer of a topic can as well copy another's uuid.
            uuid: HashKey([0; 16]).fingerprint(&[chunk.uuid]).0,
            index: chunk.index,
            count: chunk.count,
            bytes: metadata.chunked_bytes,
            publish_time: metadata.publish_time,
        })
    }

    /// Whether it completes its message.
    pub fn is_last(&self) -> bool {
        self.index.saturating_add(1) >= self.count
    }

    /// Whether the two can be of one message. Old clients give each chunk a publish time of its own.
    pub fn is_of(&self, other: &Self) -> bool {
        (self.uuid, self.count, self.bytes) == (other.uuid, other.count, other.bytes)
    }
}
