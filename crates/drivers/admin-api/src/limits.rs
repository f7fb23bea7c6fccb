//! The `[admin]` section of a broker's settings.

use std::num::NonZeroU32;
use std::time::Duration;

/// What one namespace's requests may cost one broker.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The largest body of a request, other than a schema.
    pub body_bytes: usize,
    /// The largest body of a request that carries a schema.
    pub schema_body_bytes: usize,
    /// How many of a namespace's requests are served at a time. The others wait in a queue.
    pub requests_at_once: NonZeroU32,
    /// The same for clients' lookups, which are cheap and have permits of their own.
    pub lookups_at_once: NonZeroU32,
    /// How many of a namespace's topics are being asked about at a time.
    pub topics_at_once: NonZeroU32,
    /// How long a request waits for a permit, for its body, or for a topic's owner.
    pub patience_seconds: u64,
    /// How many producers, subscriptions, consumers and ledgers an answer about several topics may cover.
    pub answer_items: usize,
    /// How many of those the lanes report for a namespace in a second. A peek counts one for each 256 bytes.
    pub items_per_second: NonZeroU32,
    /// The largest answer that is read from another broker.
    pub forwarded_bytes: u64,
    /// How much of large answers a namespace's callers may leave unread. A single answer may be larger.
    pub unsent_bytes: NonZeroU32,
}

impl Default for Limits {
    fn default() -> Self {
        let count = |count| NonZeroU32::new(count).expect("not zero");
        Self {
            body_bytes: 64 << 10,
            schema_body_bytes: 2 << 20,
            requests_at_once: count(8),
            lookups_at_once: count(256),
            topics_at_once: count(16),
            // Within the tools' own timeout of a minute.
            patience_seconds: 20,
            answer_items: 65_536,
            items_per_second: count(200_000),
            forwarded_bytes: 32 << 20,
            unsent_bytes: count(64 << 20),
        }
    }
}

impl Limits {
    pub(crate) fn patience(&self) -> Duration {
        Duration::from_secs(self.patience_seconds)
    }

    /// How long a permit stays taken after a lane has reported so many items. If every permit rests that
    /// long, the namespace gets [`Self::items_per_second`].
    pub(crate) fn rest_after(&self, items: usize) -> Duration {
        let permits = f64::from(self.topics_at_once.get());
        Duration::from_secs_f64(items as f64 * permits / f64::from(self.items_per_second.get()))
    }
}
