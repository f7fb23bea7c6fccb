//! The memory in which a lane's shards make their commits, so that a small one allocates nothing.

use bytes::BytesMut;

/// A larger buffer is not kept.
const SPARE_BYTES_MAX: usize = 64 << 10;

#[derive(Debug, Default)]
pub struct CommitBuffers {
    spare: Vec<u8>,
    /// What entries are cut from.
    pub block: BytesMut,
}

impl CommitBuffers {
    /// An empty buffer for a commit's records.
    pub fn take(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.spare)
    }

    pub fn give_back(&mut self, mut buffer: Vec<u8>) {
        if buffer.capacity() <= SPARE_BYTES_MAX {
            buffer.clear();
            self.spare = buffer;
        }
    }
}
