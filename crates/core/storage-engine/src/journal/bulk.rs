//! When the journal writes *in bulk*: one long segment for each buffer, which the flush then keeps as its chunk.
//!
//! Large entries need no sorting, so that saves their second write. But such a segment is a new file, whose syncs are slower,
//! and all in it that is not a large entry is wasted for as long as the chunk lasts. So the journal goes by the last buffer, and
//! writes in bulk only if that filled quickly and would have wasted little. A wrong choice costs a second write and nothing
//! else. See `journal/written-once.md`.

use std::time::Duration;

use ledger::Time;

use crate::Settings;

/// A node that takes longer to fill a buffer leaves its disk idle, and gains more from quick syncs.
const FILLED_WITHIN: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Bulk {
    is_on: bool,
    /// Whether it has been on since the present buffer began.
    was_on: bool,
    began_at: Time,
    /// The payloads of the large entries that the present buffer has taken, and all that the journal has written meanwhile.
    large_bytes: u64,
    written_bytes: u64,
}

impl Bulk {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    pub fn on_large_entry(&mut self, bytes: u64) {
        self.large_bytes += bytes;
    }

    /// A load of small entries would take long to fill the buffer, so the journal does not wait for that to end the bulk.
    pub fn on_written(&mut self, bytes: u64, settings: &Settings) {
        self.written_bytes += bytes;
        let waste = self.written_bytes.saturating_sub(self.large_bytes);
        if self.is_on && !settings.is_worth_keeping(settings.buffer_bytes, settings.buffer_bytes + waste) {
            probe::reached("store: small entries end the bulk");
            self.is_on = false;
        }
    }

    /// Chooses for the next buffer. Returns whether that must begin a segment of its own.
    pub fn on_frozen(&mut self, now: Time, is_allowed: bool, settings: &Settings) -> bool {
        let is_on = is_allowed
            && now - self.began_at <= FILLED_WITHIN
            && self.large_bytes >= settings.buffer_bytes.div_ceil(8)
            && settings.is_worth_keeping(self.large_bytes, self.written_bytes);
        let last = std::mem::replace(self, Self { is_on, was_on: is_on, began_at: now, ..Self::default() });
        is_on || last.was_on
    }
}
