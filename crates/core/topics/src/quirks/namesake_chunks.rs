//! Two producers of one name can give different chunked messages one uuid.
//!
//! - Client: Java, C++ and Go tell them apart by their publish time, from the first release that gives its name.
//! - Later releases: kept. One that is mended is only refused, or sent away, more often than it needs.
//! - Timers: none.
//! - Bug: `journal/bugs/unknown-namesakes-mixed-their-chunks.md`.

use message::Metadata;

use super::client::Client;

impl Client {
    /// Whether all the chunks of this message have one publish time, which tells them from a namesake's.
    pub fn dates_chunks_alike(&self, metadata: &Metadata) -> bool {
        // A client begins each uuid with the producer's name. Any other chunk was made by its application.
        let is_own =
            metadata.chunk.is_some_and(|chunk| chunk.uuid.starts_with(metadata.producer_name.as_bytes()));
        self.client_quirks.dates_chunks_alike && is_own
    }
}
