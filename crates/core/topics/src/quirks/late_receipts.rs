//! A receipt names only a sequence ID. If its send has timed out in the client, it completes the next send with that ID.
//!
//! - Client: all but pulsar-rs, which never gives two sends one number.
//! - Later releases: kept. It only has the broker remember or compare more.
//! - Timers: `LATE_RECEIPT_MILLIS`.
//! - Bug: `journal/bugs/late-receipt-completed-another-send.md`.
//!
//! So a producer that repeats IDs is sent no receipt that is late. It is evicted instead, and resends what it still waits for.

use ledger::WallTime;

use super::client::Client;

/// A send that has waited this long may have timed out in its client.
const LATE_RECEIPT_MILLIS: u64 = 1_000;

/// Whether a send that was made or read at `since` may have timed out. The lane's own clock would stand still in a pause.
#[inline]
pub fn may_have_timed_out(since: WallTime, now: WallTime) -> bool {
    now.0.saturating_sub(since.0) >= LATE_RECEIPT_MILLIS
}

impl Client {
    pub fn mistakes_late_receipts(&self) -> bool {
        !self.client_quirks.knows_late_receipts
    }
}
