//! A producer lets a message's chunks time out one by one, and credits their late receipts to the chunks that are left.
//!
//! - Client: Go. Shown in 0.21.
//! - Later releases: kept. One that is mended only waits a little for nothing.
//! - Timers: none.
//! - Bug: `journal/bugs/go-took-a-late-receipt-for-its-last-chunk.md`.
//!
//! So it gets the receipts of a message's chunks only with that of the last.

use super::client::Client;

/// So many receipts are held for one producer however short memory is. Go's client keeps 1,000 sends by default.
pub const HELD_RECEIPTS_ASSURED: usize = 1024;

impl Client {
    pub fn needs_chunk_receipts_held(&self) -> bool {
        self.client_quirks.miscredits_chunks
    }
}
