//! A producer that is closed while it reconnects may attach all the same, and then stays until its connection ends.
//!
//! - Client: Go. Shown in 0.21.
//! - Later releases: kept. One that is mended is only refused, or sent away, more often than it needs.
//! - Timers: [`RETURN_WHEN_ASKED`].
//! - Bug: `journal/bugs/closed-go-producer-kept-its-name.md`.
//!
//! So before it keeps another out, it is told to attach again, which only a live one does.

use std::time::Duration;

use super::client::Client;

/// How long a producer that is asked to attach again has to do so. It must look its topic up first.
pub const RETURN_WHEN_ASKED: Duration = Duration::from_secs(10);

/// Whether an application is behind a producer. Its connection can be alive without one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Certain,
    /// It may have been closed while it reconnected, unless it has sent something.
    Doubtful,
    /// It was then told to attach again, and keeps its place meanwhile.
    AskedAt(ledger::Time),
}

impl Presence {
    /// That of a producer which has just attached.
    pub fn of(client: &Client, reconnections: u64) -> Self {
        if reconnections > 0 && client.client_quirks.attaches_after_closing {
            Self::Doubtful
        } else {
            Self::Certain
        }
    }
}
