//! A device's session, as one topic knows it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use smol_str::SmolStr;

use crate::api::devices::{Filter, History, Proof};
use crate::stored::{GuestRecord, Handing};

const GUEST_BYTES: usize = 320;
/// What one item of a guest's maps takes, at worst.
const ITEM_BYTES: usize = 64;

/// A session that uses a topic.
#[derive(Debug, Default)]
pub struct Guest {
    /// The session's.
    pub name: SmolStr,
    /// The epoch at which the session began.
    pub birth: u64,
    /// That of the only connection which may speak for it.
    pub epoch: u64,
    /// How many of that connection's messages are stored.
    pub stored: u64,
    /// The IDs of its messages at level 2 that it has not released.
    pub held: BTreeMap<u16, Held>,
    /// How often that connection has changed the filters.
    pub changes: u64,
    /// Each with the offset from which it applies.
    pub filters: Vec<(Filter, u64)>,
    /// Whether it has ever changed them. It is then kept, so that only a deletion makes the topic forget that.
    pub has_subscribed: bool,
    /// See [`GuestRecord::Cut`].
    pub cuts: BTreeMap<SmolStr, u64>,
    /// The earlier entries to which some of them apply too, so that they get all of a commit.
    pub(super) undecided: BTreeMap<SmolStr, Vec<Range<u64>>>,
    /// The offsets of the retained messages that it has yet to get.
    pub owed: BTreeSet<u64>,
    /// Its deliveries at level 2, by their numbers.
    pub handing: BTreeMap<u16, Handing>,
    /// Those that it has received, in that order. Some devices hand a message on only at its release.
    pub received: VecDeque<u16>,
    /// See [`GuestRecord::Restored`]. An earlier build noted none.
    pub restore: Option<u64>,
    /// The same.
    pub has_lost_ids: bool,
    /// See [`GuestRecord::History`]. Level 1 notes none.
    pub history: Option<History>,
    /// See [`GuestRecord::HomeHistory`].
    pub home_history: Option<History>,
    /// See [`GuestRecord::Searched`].
    pub searched: Option<History>,
    /// See [`GuestRecord::Seeks`].
    pub seeks: u64,
    /// Whether it has not been heard since the last review.
    pub(super) is_quiet: bool,
}

/// A message at level 2 that its device has not released.
#[derive(Clone, Copy, Debug)]
pub struct Held {
    /// What [`Guest::stored`] became by it, or zero if an earlier connection has sent it.
    pub since: u64,
    /// Level 1 saves none.
    pub proof: Option<Proof>,
    /// The digest of a message that this owner has taken at level 1. It is saved once the level has risen.
    pub unsaved_digest: Option<u64>,
}

impl Held {
    /// The record that holds it under this packet ID.
    fn record(self, id: u16) -> GuestRecord {
        match self.proof {
            Some(proof) => GuestRecord::HeldWithProof(id, self.since, proof),
            None => GuestRecord::Held(id, self.since),
        }
    }
}

impl Guest {
    /// Whether it may be due deliveries.
    pub fn must_listen(&self) -> bool {
        !(self.filters.is_empty() && self.handing.is_empty())
    }

    /// Whether it holds an ID of level 1 whose digest has yet to be sought.
    pub fn awaits_digests(&self) -> bool {
        self.searched.is_none() && self.held.values().any(|held| held.proof.is_none())
    }

    /// The entries of the transactions that were open when this filter was added beside others, in order.
    pub fn undecided_at(&self, filter: &Filter) -> &[Range<u64>] {
        self.undecided.get(&filter.text).map_or(&[], Vec::as_slice)
    }

    /// Whether nothing would be lost with it.
    pub(super) fn is_blank(&self) -> bool {
        self.stored == 0 && self.held.is_empty() && !self.has_subscribed && !self.must_listen()
    }

    pub(super) fn bytes(&self) -> usize {
        let filters: usize = self.filters.iter().map(|(filter, _)| ITEM_BYTES + filter.text.len()).sum();
        let ranges: usize = self.undecided.values().map(|ranges| ranges.len() + 1).sum();
        let items = ranges + self.cuts.len() + self.held.len() + self.owed.len() + self.handing.len();
        GUEST_BYTES + self.name.len() + filters + items * ITEM_BYTES
    }

    /// Gives it to a connection, which counts from zero.
    pub(super) fn begin_epoch(&mut self, epoch: u64) {
        self.epoch = epoch;
        self.stored = 0;
        self.changes = 0;
        self.cuts.clear();
        self.is_quiet = false;
        for held in self.held.values_mut() {
            held.since = 0;
        }
    }

    pub(super) fn apply(&mut self, record: GuestRecord) {
        match record {
            GuestRecord::Stored(count) => self.stored = count,
            GuestRecord::Held(id, since) => {
                _ = self.held.insert(id, Held { since, proof: None, unsaved_digest: None })
            }
            GuestRecord::HeldWithProof(id, since, proof) => {
                _ = self.held.insert(id, Held { since, proof: Some(proof), unsaved_digest: None })
            }
            GuestRecord::History(history) => self.history = Some(history),
            GuestRecord::HomeHistory(history) => self.home_history = Some(history),
            GuestRecord::Searched(history) => self.searched = Some(history),
            GuestRecord::Seeks(count) => self.seeks = count,
            GuestRecord::Released(id) => _ = self.held.remove(&id),
            GuestRecord::Filters(changes, filters) => {
                self.changes = changes;
                self.has_subscribed = true;
                self.cuts.retain(|name, _| {
                    *name == self.name || filters.iter().any(|(filter, _)| filter.text == *name)
                });
                self.undecided.retain(|text, _| filters.iter().any(|(filter, _)| filter.text == *text));
                self.filters = filters;
            }
            GuestRecord::Recovered(_) => {}
            GuestRecord::Restored(restore, has_lost_ids) => {
                self.restore = Some(restore);
                self.has_lost_ids = has_lost_ids;
            }
            GuestRecord::Undecided(text, ranges) => _ = self.undecided.insert(text, ranges),
            GuestRecord::Cut(name, offset) => _ = self.cuts.insert(name, offset),
            GuestRecord::Owed(offsets) => self.owed.extend(offsets),
            GuestRecord::Paid(offset) => _ = self.owed.remove(&offset),
            GuestRecord::Handing(number, handing) => {
                if self.handing.remove(&number) == Some(Handing::Received) {
                    self.received.retain(|&other| other != number);
                }
                self.handing.extend(handing.map(|handing| (number, handing)));
                if handing == Some(Handing::Received) {
                    self.received.push_back(number);
                }
            }
        }
    }

    /// What follows its `Joined` in a snapshot.
    pub(super) fn save(&self) -> impl Iterator<Item = GuestRecord> {
        let whole = [
            self.restore.map(|restore| GuestRecord::Restored(restore, self.has_lost_ids)),
            self.history.map(GuestRecord::History),
            self.home_history.map(GuestRecord::HomeHistory),
            self.searched.map(GuestRecord::Searched),
            (self.seeks > 0).then_some(GuestRecord::Seeks(self.seeks)),
            (self.stored > 0).then_some(GuestRecord::Stored(self.stored)),
            self.has_subscribed.then(|| GuestRecord::Filters(self.changes, self.filters.clone())),
            (!self.owed.is_empty()).then(|| GuestRecord::Owed(self.owed.iter().copied().collect())),
        ];
        let held = self.held.iter().map(|(&id, held)| held.record(id));
        let offered = self.handing.keys().filter(|number| self.handing[number] != Handing::Received);
        let handing = offered
            .chain(&self.received)
            .map(|&number| GuestRecord::Handing(number, Some(self.handing[&number])));
        let undecided =
            self.undecided.iter().map(|(text, ranges)| GuestRecord::Undecided(text.clone(), ranges.clone()));
        let cuts = self.cuts.iter().map(|(name, &offset)| GuestRecord::Cut(name.clone(), offset));
        whole.into_iter().flatten().chain(undecided).chain(cuts).chain(held).chain(handing)
    }
}
