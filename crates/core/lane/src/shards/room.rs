//! Whether a lane has room for more publishes, in its memory, on its links and on the storage nodes' disks.

use ledger::owner::{Env, unconfirmed_weight};

use super::owned::OwnedShard;

/// What producers and operators are told while the disks are full.
pub const OUT_OF_ROOM: &str =
    "the storage nodes are full, so nothing can be published; add nodes or space, or shorten the retention";

pub struct Room {
    /// What all shards have appended and not had confirmed.
    unconfirmed_bytes: usize,
    configured_max: usize,
    /// The configured bound, or less when the disks are nearly full.
    unconfirmed_max: usize,
    is_out: bool,
    /// What is left of the room that the links' windows last had, and with how little of it they are asked again.
    on_links: u64,
    on_links_low: u64,
}

impl Room {
    pub fn new(configured_max: usize) -> Self {
        Self {
            unconfirmed_bytes: 0,
            configured_max,
            unconfirmed_max: configured_max,
            is_out: false,
            on_links: u64::MAX,
            on_links_low: u64::MAX,
        }
    }

    pub fn unconfirmed_bytes(&self) -> usize {
        self.unconfirmed_bytes
    }

    pub fn accepts_publishes(&self) -> bool {
        self.would_accept_after(0)
    }

    /// Whether it would still do so after publishes of this weight.
    pub fn would_accept_after(&self, weight: usize) -> bool {
        self.unconfirmed_bytes + weight < self.unconfirmed_max && (weight as u64) < self.on_links
    }

    /// Call it once all that was admitted has been sent. It walks the streams, but in few turns unless a link is nearly full.
    pub fn follow_windows(&mut self, env: &mut Env) {
        if self.on_links <= self.on_links_low {
            self.on_links = env.room_on_links();
            self.on_links_low = self.on_links / 2;
        }
    }

    /// Whether the disks are full. Producers are then turned away, so that consumers can still be served.
    pub fn is_out(&self) -> bool {
        self.is_out
    }

    /// Counts a publish, unless it must be refused. It is counted before the log has it, because the driver asks
    /// for room again before the shard's next flush. A stuck shard may not take up what the other shards need.
    #[inline]
    pub fn admit(&mut self, owned: &mut OwnedShard, bytes: usize, env: &Env) -> bool {
        let is_short = self.unconfirmed_bytes > self.unconfirmed_max / 2;
        let is_stuck =
            || owned.open().is_some_and(|open| open.log.stalled_for(env.now.time) >= env.timeouts.slow());
        if self.is_out || (is_short && is_stuck()) {
            return false;
        }
        owned.unconfirmed_bytes += unconfirmed_weight(bytes);
        self.unconfirmed_bytes += unconfirmed_weight(bytes);
        self.on_links = self.on_links.saturating_sub(unconfirmed_weight(bytes) as u64);
        true
    }

    /// Brings a shard's part of the total up to date with its log.
    pub fn settle(&mut self, owned: &mut OwnedShard) {
        self.release(owned);
        owned.unconfirmed_bytes = owned.open().map_or(0, |open| open.log.unconfirmed_bytes());
        self.unconfirmed_bytes += owned.unconfirmed_bytes;
    }

    /// Takes a shard's part out of the total.
    pub fn release(&mut self, owned: &OwnedShard) {
        self.unconfirmed_bytes -= owned.unconfirmed_bytes;
    }

    /// Follows the storage nodes' free space, and has this flush look at the windows.
    pub fn review(&mut self, env: &Env) {
        self.on_links_low = u64::MAX;
        self.unconfirmed_max = self.configured_max.min(env.room_for_unconfirmed());
        let is_out = env.is_out_of_room();
        if is_out && !self.is_out {
            tracing::error!("{OUT_OF_ROOM}");
        }
        self.is_out = is_out;
    }
}
