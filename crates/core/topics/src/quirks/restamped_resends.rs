//! A resend has another publish time than its original, so its fingerprint must leave that out.
//!
//! - Client: pulsar-rs, from 6.9.1.
//! - Later releases: kept. It only has the broker remember or compare more.
//! - Timers: none.
//! - Bug: `journal/bugs/named-pulsar-rs-doubles-its-resends.md`.
//!
//! Two runs could then send the same bytes. So each has a name that the broker has made up, or else a token in every message.

use super::client::Client;

impl Client {
    pub fn restamps_resends(&self) -> bool {
        self.client_quirks.restamps_resends
    }
}
