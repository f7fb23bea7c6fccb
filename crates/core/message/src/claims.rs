//! What a producer's metadata claims about its payload.
//!
//! Consumers act on these numbers: they allocate memory by the sizes, and the broker takes a permit from them for
//! each message of a batch. A claim that cannot be true is therefore refused before it is stored, since once stored
//! it would meet every consumer of the topic, again at each redelivery.

use crate::compression::uncompressed;
use crate::metadata::BATCH_MESSAGES_MAX;
use crate::{BatchEntries, Metadata};

/// The most bytes that a message may have once it is decompressed, or put together from its chunks.
const EXPANDED_BYTES_MAX: u32 = 1 << 30;
/// LZ4, zlib, Zstandard and Snappy have the numbers from 1 to this.
const LAST_COMPRESSION: u32 = 4;

/// Why a message's metadata cannot be true. Each error names the field as the protocol spells it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FalseClaim {
    /// The batch is said to hold more messages than it does, or than any batch may hold.
    #[error(
        "num_messages_in_batch is {claimed}, but this payload holds {possible} well-formed messages at most"
    )]
    BatchSize {
        /// What the metadata says.
        claimed: u32,
        /// The most that would be believed.
        possible: u32,
    },
    /// No client could decompress the payload.
    #[error("compression is {0}, which is none of LZ4, ZLIB, ZSTD and SNAPPY")]
    Compression(u32),
    /// A consumer would have to allocate too much memory for the message.
    #[error("{0} is {1} bytes, but a message may expand to {EXPANDED_BYTES_MAX} at most")]
    Size(&'static str, u32),
    /// The chunk has no place in its message.
    #[error("chunk_id must be less than num_chunks_from_msg, which must be positive")]
    ChunkNumber,
    /// Consumers disagree on whether such an entry is a chunk or a batch.
    #[error("a chunk cannot be a batch; leave out num_messages_in_batch")]
    BatchedChunk,
}

impl Metadata<'_> {
    /// Checks the claims against the payload. Of one that cannot be decompressed or is encrypted, only the size can be checked.
    pub fn check_claims(&self, payload: &[u8]) -> Result<(), FalseClaim> {
        if self.compression > LAST_COMPRESSION {
            return Err(FalseClaim::Compression(self.compression));
        }
        let decompressed = if self.compression == 0 { 0 } else { self.uncompressed_size };
        for (field, size) in
            [("uncompressed_size", decompressed), ("total_chunk_msg_size", self.chunked_bytes)]
        {
            if size > EXPANDED_BYTES_MAX {
                return Err(FalseClaim::Size(field, size));
            }
        }
        let claimed = self.message_count();
        if let Some(chunk) = self.chunk {
            if chunk.index >= chunk.count || i32::try_from(chunk.count).is_err() {
                return Err(FalseClaim::ChunkNumber);
            }
            if claimed > 1 {
                return Err(FalseClaim::BatchedChunk);
            }
        }
        let bytes = u32::try_from(payload.len()).unwrap_or(u32::MAX).max(decompressed);
        let possible = bytes.clamp(1, BATCH_MESSAGES_MAX);
        if claimed > possible {
            return Err(FalseClaim::BatchSize { claimed, possible });
        }
        // Java's client drops its connection at a batch that it cannot unpack, and is then sent the same batch again.
        // One that only this broker cannot decompress may be honest.
        if let Some(batch) = self.batch_size.and_then(|_| uncompressed(self, payload)) {
            let found = BatchEntries::new(&batch).take(claimed as usize).map_while(Result::ok).count() as u32;
            if found < claimed {
                return Err(FalseClaim::BatchSize { claimed, possible: found });
            }
        }
        Ok(())
    }
}
