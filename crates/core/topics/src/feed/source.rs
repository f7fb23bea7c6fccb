//! What a topic knows of the feed that it is a source of.

use ledger::LedgerId;
use probe::Bug;

use crate::entries::{Entries, Offset};
use crate::stored::{FeedRecord, Record};

#[derive(Debug)]
pub struct Source {
    /// The ledger of the feed's partition.
    pub feed: LedgerId,
    /// The entry that the next pointer will name.
    pub next: Offset,
    /// The entries before this have confirmed pointers, or are older than the feed.
    pub fed_end: Offset,
    /// What the state ledger has for that, once it has anything.
    saved: Option<SavedEnd>,
    /// The feed's subscriptions were last seen to be past the first of these, and not yet past the second.
    passed: Milestone,
    ahead: Milestone,
}

/// `None` is the topic's checkpoint. It nearly always is that, so that a message costs the state ledger nothing more.
type SavedEnd = Option<Offset>;

/// The pointers to a source's entries before one offset all lie before another in the feed.
#[derive(Clone, Copy, Debug, Default)]
struct Milestone {
    in_source: Offset,
    in_feed: Offset,
}

impl Source {
    /// One whose entries from `first` on belong to the feed.
    pub fn new(feed: LedgerId, first: Offset) -> Box<Self> {
        let (passed, ahead) = Default::default();
        Box::new(Self { feed, next: first, fed_end: first, saved: None, passed, ahead })
    }

    /// It must then [resume](Self::resume).
    pub fn load(feed: LedgerId, fed_end: SavedEnd) -> Box<Self> {
        Box::new(Self { saved: Some(fed_end), ..*Self::new(feed, 0) })
    }

    /// Call it once the state is loaded. Returns whether it may have to be saved although the topic has no tail.
    pub fn resume(&mut self, entries: &Entries) -> bool {
        let saved = self.saved.flatten();
        self.note_recovered(saved.unwrap_or(entries.checkpoint).min(entries.chain.stored_end()));
        saved.is_some()
    }

    /// A takeover has found that the entries before `end` need no new pointers.
    pub fn note_recovered(&mut self, end: Offset) {
        self.fed_end = self.fed_end.max(end);
        self.next = self.fed_end;
    }

    /// The record that must go with a checkpoint, if any.
    #[inline]
    pub fn take_change(&mut self, checkpoint: Offset) -> Option<Record> {
        let differs = self.fed_end != checkpoint && !probe::planted(Bug::CheckpointAheadOfPointers);
        let now = Some(differs.then_some(self.fed_end));
        (std::mem::replace(&mut self.saved, now) != now).then(|| self.save())
    }

    /// The record for a snapshot. Its change must have just been taken.
    pub fn save(&self) -> Record {
        Record::Feed(FeedRecord::Source { feed: self.feed, fed_end: self.saved.flatten() })
    }

    /// Takes note that the feed ends at `feed_end`, and that its subscriptions need no pointer before `released`.
    ///
    /// Where each of a source's pointers lies is not kept, so its entries stay for up to twice as long as the feed lags.
    pub fn review(&mut self, released: Offset, feed_end: Offset) {
        if released < self.passed.in_feed {
            self.ahead = std::mem::take(&mut self.passed);
        } else if released >= self.ahead.in_feed {
            self.passed = self.ahead;
            if self.fed_end > self.ahead.in_source {
                self.ahead = Milestone { in_source: self.fed_end, in_feed: feed_end };
                self.review(released, feed_end);
            }
        }
    }

    /// As of the last review, the feed needs none of its entries before this.
    pub fn released(&self) -> Offset {
        self.passed.in_source
    }
}
