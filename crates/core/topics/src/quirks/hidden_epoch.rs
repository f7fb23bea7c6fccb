//! A consumer discards all that it is sent, because its client has moved on to a later epoch and has not said so.
//!
//! - Client: Java. Shown in 4.2.
//! - Later releases: kept. One that is mended is only refused, or sent away, more often than it needs.
//! - Timers: `PATIENCE`.
//! - Bug: `journal/bugs/java-hid-its-epoch.md`.
//!
//! Such a consumer says nothing, and looks just like a slow one. It names its epoch only when it attaches, so the cure is
//! an eviction. That costs a slow consumer a redelivery, so only one that may have just reconnected is doubted, and once.

use std::time::Duration;

use ledger::Time;

use crate::entries::Offset;

/// How long a doubted consumer may hold entries without acking any. A sound one may ack only at its application's checkpoints.
const PATIENCE: Duration = Duration::from_secs(120);

/// What is known of a consumer that may be discarding all that it is sent.
#[derive(Debug)]
pub struct EpochDoubt {
    /// No earlier attachment can have brought it the entries from here on.
    new_from: Offset,
    /// Since when it has been seen to hold entries without acking any.
    silent_since: Option<Time>,
}

impl EpochDoubt {
    /// For a consumer that joins when its topic ends at `end`.
    pub fn new(end: Offset) -> Self {
        Self { new_from: end, silent_since: None }
    }

    /// Any ack shows that it is busy. Returns whether this one also shows that it takes what it is sent.
    pub fn is_ended_by_ack(&mut self, offset: Offset) -> bool {
        self.silent_since = None;
        self.new_from <= offset
    }

    /// Call it at each housekeeping. Returns whether the consumer is to be evicted. A client gives back the permits of what
    /// it discards, so one that has none left is busy.
    pub fn is_confirmed(&mut self, holds_entries: bool, has_permits: bool, now: Time) -> bool {
        self.silent_since = holds_entries.then(|| self.silent_since.unwrap_or(now));
        has_permits && self.silent_since.is_some_and(|since| now - since >= PATIENCE)
    }
}
