//! A topic's confirmed entries: where they are, when they were stored, and the newest of them in memory.

mod bygone;
mod chain;
mod fetched;
mod growth;
mod ids;
mod indices;
mod late;
mod leaps;
mod links;
mod numbering;
mod offset;
mod packed_spans;
mod page;
mod sequences;
mod spacing;
mod tabled;
mod timeline;
mod volumes;
mod window;

use ledger::{AppendTime, Position, WallTime};
use message::Metadata;

pub use self::bygone::Bygone;
pub use self::chain::{Chain, LedgerStart, Offset};
pub use self::fetched::{Fetched, time_in_feed};
pub use self::growth::reserve_sparingly;
pub use self::indices::Indices;
pub use self::late::Late;
pub use self::leaps::FORMER_ERA_BITS;
pub use self::links::Link;
pub use self::numbering::{Numbering, has_tag, is_stand_in, packed, position_of};
pub use self::page::Spot;
pub use self::sequences::{Judgement, PRODUCER_BYTES};
pub use self::timeline::{Candidates, Timeline};
pub use self::window::{CachedEntry, Summary, Window, body_of, is_vacancy, metadata_of, vacancy};

/// What a topic knows of its entries. An entry that is not confirmed yet is in none of these.
#[derive(Debug, Default)]
pub struct Entries {
    /// Which ledger holds each.
    pub chain: Chain,
    /// When they were stored.
    pub timeline: Timeline,
    /// The newest, for consumers that keep up.
    pub tail: Window,
    /// The batch size of the last whole message, which the last message id needs.
    pub last_batch_size: Option<u32>,
    /// The state ledger's producer names and times account for every entry before this.
    pub checkpoint: Offset,
    /// Where the state ledger has the newest ledger begin. It shows whether a chain that is loaded has shifted.
    pub anchor: Option<LedgerStart>,
    /// Set once the topic counts its messages one by one.
    pub indices: Option<Box<Indices>>,
}

fn is_early_chunk(metadata: &Metadata) -> bool {
    metadata.chunk.is_some_and(|chunk| !chunk.is_last())
}

impl Entries {
    /// Adds an entry that has just been confirmed, and adds its size to `cached`. Returns its offset.
    #[inline]
    pub fn push(
        &mut self,
        position: Position,
        stored_bytes: usize,
        entry: CachedEntry,
        now: WallTime,
        cached: &mut usize,
    ) -> Offset {
        let offset = self.chain.push(position, stored_bytes, now);
        let published = entry.summary.published;
        let stored_at = if probe::planted(probe::Bug::TrustProducersClock) { published } else { now };
        self.timeline.record(offset + 1, stored_at, published);
        let is_whole = !entry.is_early_chunk();
        if is_whole {
            self.last_batch_size = entry.summary.batch_size;
        }
        if let Some(indices) = &mut self.indices {
            indices.confirm(offset, if is_whole { entry.summary.messages() } else { 0 });
            if !Timeline::believes(published, stored_at) {
                indices.note_far_ahead(offset, published);
            }
        }
        self.tail.push(offset, entry, cached);
        offset
    }

    /// Notes an entry that a takeover has found beyond the checkpoint. It counts as stored when its ledger was closed.
    ///
    /// The disks do not say whether it had its receipt. If it had none, its resend gets one after the outage, and by the
    /// time of its append it could have expired unseen by then. See `journal/append-time.md`.
    pub fn replay(&mut self, offset: Offset, appended: AppendTime, metadata: &Metadata) {
        let closed = self.chain.link_of(offset).newest;
        // A search by time still begins at the append, but not before an earlier entry's confirmation.
        let earliest = self.checkpoint.checked_sub(1).and_then(|saved| self.timeline.stored_by(saved));
        let from = appended.get().map_or(closed, |it| it.max(earliest.unwrap_or(it)).min(closed));
        let by = if probe::planted(probe::Bug::RecoveredEntryKeepsItsAge) { from } else { closed };
        self.timeline.record_between(offset + 1, from, by, WallTime(metadata.publish_time));
        if !is_early_chunk(metadata) {
            self.last_batch_size = metadata.batch_size;
        }
        if let Some(indices) = &mut self.indices {
            indices.replay(metadata);
            if !Timeline::believes(WallTime(metadata.publish_time), by) {
                indices.note_far_ahead(offset, WallTime(metadata.publish_time));
            }
        }
    }

    /// Where the first entry with a publish time at or after `time` is, even if that time is far ahead.
    pub fn first_published(&self, time: WallTime) -> Candidates {
        let believed = self.timeline.first_published(time);
        let far = self.indices.as_ref().and_then(|indices| indices.far_ahead());
        let far = far.filter(|far| far.latest >= time && far.offsets.end > self.chain.start());
        let latest = far.map_or(Offset::MAX, |far| far.offsets.start);
        Candidates {
            offsets: believed.offsets.start.min(latest)..believed.offsets.end.min(latest),
            ..believed
        }
    }

    /// The index of the entry that is about to be appended, if the topic counts its messages.
    #[inline]
    pub fn assign_index(&mut self, metadata: &Metadata) -> Option<u64> {
        self.indices.as_mut().map(|indices| indices.assign(metadata))
    }

    /// Keeps the entries from `wanted` on, as far as the lane's cache has room. This comes after a round of dispatch,
    /// so consumers that keep up are served from memory however full the cache is.
    #[inline]
    pub fn trim_tail(&mut self, wanted: Offset, cached: &mut usize, cached_max: usize) {
        self.tail.drop_before(wanted, cached);
        while let Some(first) = self.tail.first().filter(|_| *cached > cached_max) {
            self.tail.drop_before(first + 1, cached);
        }
    }

    /// Gives back what traffic has left allocated and empty, and thins the timeline.
    pub fn shrink(&mut self, now: WallTime) {
        self.timeline.thin(self.chain.start(), now);
        self.chain.shrink();
        self.tail.shrink();
    }

    /// The entries before this were stored before `time`. The timeline is coarse for the distant past, where the time
    /// at which a ledger was closed says more.
    pub fn stored_before(&self, time: WallTime, now: WallTime) -> Offset {
        let end = self.timeline.stored_before(time);
        let links = self.chain.links();
        let later = links.within(links.partition_point(|link| link.end <= end)..links.len());
        // A ledger cannot have been closed before its entries were stored. Then the closer's clock was slow, unless
        // the entries' time is still to come, and it was their owner's that was fast.
        let was_closed_by_slow_clock = |link: &Link| {
            let stored = self.timeline.stored_at(link.end.saturating_sub(1));
            stored.is_some_and(|stored| link.newest < stored && stored <= now)
        };
        let old = later.take_while(|link| link.newest < time && !was_closed_by_slow_clock(link));
        old.last().map_or(end, |link| link.end)
    }

    /// After a loss of state, dates the entries before the checkpoint by the closing of their ledgers. Returns whether
    /// there were any without a time.
    pub fn restore_lost_times(&mut self) -> bool {
        let known = self.timeline.end();
        if known < self.checkpoint {
            for link in self.chain.links().iter() {
                self.timeline.record(link.end.min(self.checkpoint), link.newest, link.newest);
            }
        }
        self.timeline.end() > known
    }
}
