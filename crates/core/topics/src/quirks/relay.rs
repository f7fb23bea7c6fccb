//! A broker passes publishes over HTTP on through links that it uses again, so one connection stands for many callers.
//!
//! - Client: a broker of ours.
//! - Later releases: kept, since it is our own.
//! - Timers: none.
//! - Bug: `journal/bugs/a-rate-held-up-other-callers.md`.

use super::client::Client;

impl Client {
    /// Whether a new producer has nothing to do with the last.
    pub fn serves_callers_in_turn(&self) -> bool {
        self.client_quirks.serves_callers_in_turn
    }
}
