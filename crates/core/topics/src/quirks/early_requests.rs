//! A consumer that is between two attachments sends requests, and its client takes a refusal for final.
//!
//! - Client: C++ asks before it attaches, as shown in 4.2, and Go waits for its seek, as shown in 0.21.
//! - Later releases: kept. It chooses between answers that the protocol allows, and that a mended client takes too.
//! - Timers: none.
//! - Bug: `journal/bugs/python-asked-before-it-subscribed.md`, `journal/bugs/go-could-not-unsubscribe-after-a-seek.md`, `journal/bugs/question-crosses-a-move.md`.

use super::client::Client;

impl Client {
    /// Whether a consumer that reconnects may ask for the last id just before it attaches.
    pub fn asks_before_attaching(&self) -> bool {
        self.client_quirks.asks_before_attaching
    }

    /// Whether a consumer does not attach again while its seek is unanswered, and may send its next request before it has.
    pub fn waits_for_its_seek(&self) -> bool {
        self.client_quirks.waits_for_its_seek
    }
}
