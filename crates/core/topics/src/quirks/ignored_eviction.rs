//! A producer attaches again only if its connection is closed.
//!
//! - Client: pulsar-rs before 6.9.1, and any client of protocol version 12 or less.
//! - Later releases: dropped. They obey an eviction.
//! - Timers: none.
//! - Bug: `journal/bugs/pulsar-rs-hung-up-and-doubled.md`.

use super::client::Client;
use crate::api::Attachment;

impl Client {
    /// Whether only the end of its connection makes it attach this again.
    pub fn ignores_eviction_of(&self, attachment: Attachment) -> bool {
        self.client_quirks.ignores_eviction && matches!(attachment, Attachment::Producer(_))
    }
}
