//! The table of a shard's topics, by ledger id and by name.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Index, IndexMut};

use ledger::meta::LimitsVersion;
use ledger::{LedgerId, ShardId};
use records::{TopicName, feed};

use super::meter::Meter;
use super::producers::Producers;
use super::{Life, Topic};
use crate::deduplication::Leftovers;
use crate::entries::{Chain, Late, Numbering};
use crate::places::Places;
use crate::prefetch::Pass;
use crate::shared::SubscriptionKey;
use crate::shelf::Chains;
use crate::stored::{Leaps, Pointer};
use crate::subscription::Subscription;

/// A walk over many topics fetches so many from memory at a time.
const TOPICS_PREFETCHED: usize = 8;

/// A shard's topics. Their ledger ids count from 1, without gaps.
#[derive(Debug, Default)]
pub struct Table {
    topics: Vec<Topic>,
    /// Only the live topics can be found by name.
    /// It is no hash table, because clients choose the names, and could make them all hash alike.
    by_name: BTreeMap<TopicName, LedgerId>,
    free: BTreeSet<LedgerId>,
    /// The live topics that are feeds' partitions.
    feeds: BTreeSet<LedgerId>,
    feeds_made: u32,
    /// An attach asks for its topic again at every step, and each search would miss the cache a few times.
    last_found: Cell<Option<LedgerId>>,
    /// The highest ordinal, once this owner has created a topic.
    last_ordinal: Option<u64>,
    /// How far its indices have leapt, once a topic has any.
    pub leaps: Option<Leaps>,
    /// What an earlier build has recorded in the place of [`Leaps::salvaged_below`].
    pub formerly_salvaged_below: u64,
}

/// All the places of a table but one.
pub struct Others<'a> {
    before: &'a [Topic],
    after: &'a [Topic],
}

impl Chains for Others<'_> {
    fn of(&self, shelf: LedgerId) -> &Chain {
        let index = shelf.0 as usize - 1;
        let place = self.before.get(index).unwrap_or_else(|| &self.after[index - self.before.len() - 1]);
        &place.entries.chain
    }
}

impl Table {
    pub fn find(&self, name: &TopicName) -> Option<LedgerId> {
        let is_it = |&ledger: &LedgerId| self[ledger].life == Life::Live && self[ledger].name == *name;
        let found = self.last_found.get().filter(is_it).or_else(|| self.by_name.get(name).copied());
        self.last_found.set(found);
        found
    }

    #[inline]
    pub fn get(&self, ledger: LedgerId) -> Option<&Topic> {
        self.topics.get((ledger.0 as usize).checked_sub(1)?)
    }

    pub fn get_mut(&mut self, ledger: LedgerId) -> Option<&mut Topic> {
        self.topics.get_mut((ledger.0 as usize).checked_sub(1)?)
    }

    /// Each live partition of a feed, with the full name of that feed.
    pub fn feeds(&self) -> impl Iterator<Item = (LedgerId, &str)> {
        self.feeds
            .iter()
            .filter_map(|&ledger| Some((ledger, feed::of_partition(self[ledger].name.as_str())?)))
    }

    /// Says that a topic's entries are pointers.
    pub fn make_feed(&mut self, ledger: LedgerId) {
        self.feeds_made = self.feeds_made.wrapping_add(1);
        self[ledger].feed.get_or_insert_default();
        if self[ledger].life == Life::Live {
            self.feeds.insert(ledger);
        }
    }

    /// A count that changes whenever a topic becomes a feed's partition.
    pub fn feeds_made(&self) -> u32 {
        self.feeds_made
    }

    /// The live topics whose names a feed's partition covers.
    pub fn covered_by(&self, partition: LedgerId) -> impl Iterator<Item = LedgerId> {
        let name =
            feed::of_partition(self[partition].name.as_str()).expect("it is named as a feed's partition");
        let alike = self.beginning_with(feed::prefix(name));
        alike.filter(move |topic| feed::covers(name, topic.name.as_str())).map(|topic| topic.ledger)
    }

    /// The live topics whose full names begin so.
    pub fn beginning_with<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = &'a Topic> {
        let later = self.by_name.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        later
            .take_while(move |(topic, _)| topic.as_str().starts_with(prefix))
            .map(|(_, &ledger)| &self[ledger])
    }

    /// Whether the entry that a pointer names has been stored, and has not been let go.
    pub fn holds(&self, pointer: Pointer) -> bool {
        let chain = self.get(pointer.source).map(|source| &source.entries.chain);
        chain.is_some_and(|chain| (chain.start()..chain.stored_end()).contains(&pointer.offset))
    }

    /// The same, or else whether it is still stored, and may be an early chunk of a message that has not been let go.
    pub fn may_need(&self, pointer: Pointer) -> bool {
        self.get(pointer.source).is_some_and(|source| {
            let chain = &source.entries.chain;
            let first = source.chunks_kept_from(chain.start()).clamp(chain.base().offset, chain.start());
            (first..chain.stored_end()).contains(&pointer.offset)
        })
    }

    /// None, unless this is a feed's partition.
    pub fn sources_of(&self, ledger: LedgerId) -> Vec<LedgerId> {
        let candidates = if self[ledger].feed.is_some() { &self.topics[..] } else { &[] };
        let is_own = |topic: &&Topic| topic.source.as_ref().is_some_and(|source| source.feed == ledger);
        candidates.iter().filter(is_own).map(|topic| topic.ledger).collect()
    }

    /// The newest limits that the shard has seen.
    pub fn limits_seen(&self) -> Option<LimitsVersion> {
        self.topics.first()?.limits_seen
    }

    /// Whether topics' ordinals and names may have been lost since this index was given out.
    pub fn may_be_salvaged_since(&self, index: u64) -> bool {
        self.leaps.is_some_and(|leaps| index < leaps.salvaged_below)
    }

    pub fn len(&self) -> usize {
        self.topics.len()
    }

    /// How many topics exist. [`Self::len`] also counts the places of deleted ones.
    pub fn live(&self) -> usize {
        self.by_name.len()
    }

    pub fn ledgers(&self) -> impl Iterator<Item = LedgerId> + use<> {
        (1..=self.topics.len() as u32).map(LedgerId)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Topic> {
        self.topics.iter_mut()
    }

    /// Asks for all that a commit reads of these topics.
    pub fn prefetch_progress(&self, ledgers: &[LedgerId]) {
        for pass in Pass::ALL {
            ledgers.iter().for_each(|&ledger| self[ledger].prefetch_for_commit(pass));
        }
    }

    /// Asks for all that a round of dispatch reads of the first few of these topics, and returns how many those are.
    pub fn prefetch_deliveries(&self, ledgers: &[LedgerId]) -> usize {
        let first = &ledgers[..ledgers.len().min(TOPICS_PREFETCHED)];
        for pass in Pass::ALL {
            first.iter().for_each(|&ledger| self[ledger].prefetch_for_delivery(pass));
        }
        first.len()
    }

    /// Call it at each topic of a walk over all of them. Now and then it asks for the next few, with their names.
    pub fn prefetch_for_walk(&self, at: LedgerId) {
        let index = at.0 as usize - 1;
        if index.is_multiple_of(TOPICS_PREFETCHED) {
            for pass in Pass::ALL {
                self.topics[index..]
                    .iter()
                    .take(TOPICS_PREFETCHED)
                    .for_each(|topic| topic.prefetch_for_review(pass));
            }
        }
    }

    /// Panics unless the table's indexes agree with its topics.
    pub fn check_invariants(&self) {
        let mut live = 0;
        for topic in &self.topics {
            live += usize::from(topic.life == Life::Live);
            assert_eq!(topic.life == Life::Free, self.free.contains(&topic.ledger));
            assert!(topic.source.as_ref().is_none_or(|source| self.feeds.contains(&source.feed)));
            assert!(self.has_tables_of(topic.ledger), "a table is whole before anybody uses it");
            assert_eq!(topic.producers.count(), topic.producers.names.attached().count());
            topic.groups.iter().for_each(|groups| groups.check_invariants());
            assert!(topic.subscriptions.is_sorted_by(|first, second| first.id < second.id));
        }
        assert!(self.last_ordinal.is_none() || self.last_ordinal == self.highest_ordinal());
        assert_eq!(self.by_name.len(), live, "exactly the live topics can be found by name");
    }

    /// A subscription that is known to exist, with its topic's chain.
    #[inline]
    pub fn subscription(&mut self, key: SubscriptionKey) -> (&mut Subscription, &Chain) {
        let Topic { subscriptions, entries, .. } = &mut self[key.ledger];
        (subscriptions.with_id(key.id).expect("nothing refers to a removed subscription"), &entries.chain)
    }

    /// Adds a topic, under a deleted one's ledger id if one is free. Only a higher ordinal ever replaces
    /// another, so the highest that was given out is always still here.
    pub fn create(&mut self, name: TopicName, ordinal: u64) -> LedgerId {
        let ledger = self.free.pop_last().unwrap_or_else(|| self.add_vacant());
        self.reuse(ledger, name);
        self[ledger].ordinal = ordinal;
        self.last_ordinal = Some(ordinal);
        ledger
    }

    /// Adds a shelf for the topic with this ledger.
    pub fn create_shelf(&mut self, owner: LedgerId) -> LedgerId {
        let ledger = self.free.pop_last().unwrap_or_else(|| self.add_vacant());
        self.last_ordinal = self.last_ordinal.map(|last| last.max(self[ledger].ordinal));
        self[ledger].become_shelf();
        self[ledger].name = self[owner].name.clone();
        ledger
    }

    /// A topic, and the other places, among which are its shelves.
    #[inline]
    pub fn with_others(&mut self, ledger: LedgerId) -> (&mut Topic, Others<'_>) {
        let (before, rest) = self.topics.split_at_mut(ledger.0 as usize - 1);
        let (topic, after) = rest.split_first_mut().expect("the topic has a place");
        (topic, Others { before, after })
    }

    /// Whether a topic's tables, if it has any, lie within its chain and its shelves.
    pub fn has_tables_of(&self, ledger: LedgerId) -> bool {
        let Some(compaction) = &self[ledger].compaction else { return true };
        let is_shelf = |&shelf: &LedgerId| self.get(shelf).is_some_and(|place| place.life == Life::Shelf);
        compaction.shelves.iter().all(is_shelf)
            && compaction.tables.iter().all(|table| {
                let shelf = &self[table.shelf].entries.chain;
                table.horizon <= self[ledger].entries.chain.stored_end()
                    && shelf.start() <= table.first_block
                    && table.stretch().end <= shelf.stored_end()
            })
    }

    /// The ordinal that a new topic gets, unless message ids could not tell it from those that exist.
    pub fn next_ordinal(&self, shard: ShardId, shards: u32) -> Option<u64> {
        let next = self.last_ordinal.or_else(|| self.highest_ordinal()).unwrap_or(0) + 1;
        if Numbering::has_tag_for(next, shard, shards) {
            return Some(next);
        }
        let live = self.topics.iter().filter(|topic| topic.life == Life::Live);
        Late::free_ordinal(next, live.map(|topic| topic.ordinal), shards)
    }

    fn highest_ordinal(&self) -> Option<u64> {
        self.topics.iter().map(|topic| topic.ordinal).max()
    }

    /// Makes room for so many topics at once, and for the newest few, which may have gone uncounted.
    pub fn reserve(&mut self, topics: usize) {
        self.topics.reserve_exact(topics + topics.isqrt());
    }

    /// Puts a new topic in the place of a deleted one.
    pub fn reuse(&mut self, ledger: LedgerId, name: TopicName) {
        self.by_name.insert(name.clone(), ledger);
        let topic = &mut self[ledger];
        topic.is_persistent = name.is_persistent();
        topic.name = name;
        topic.life = Life::Live;
        topic.meter = Meter::default();
        topic.feed = None;
        topic.source = None;
        topic.translation = Default::default();
        topic.ttl_seconds = None;
        topic.held_for = None;
        topic.named_until = None;
        topic.grown = 0..0;
        topic.awaits_inheritance = false;
        topic.unsubscribed = Default::default();
        topic.expected_clients = Default::default();
        topic.policies_edition = 0;
    }

    /// Deletes a topic that has no subscriptions and no producers. Returns what it knew of its past producers.
    pub fn delete(&mut self, ledger: LedgerId) -> Producers {
        let name = self[ledger].name.clone();
        self.by_name.remove(&name);
        self.feeds.remove(&ledger);
        let topic = &mut self[ledger];
        topic.life = Life::Dying;
        let names = topic.producers.names.after_deletion();
        let past = std::mem::take(&mut topic.producers);
        topic.producers.names = names;
        topic.places = Places::default();
        topic.forget_withheld();
        topic.announcers = None;
        topic.devices = None;
        topic.groups = None;
        topic.entries.indices = None;
        topic.forget_tables();
        topic.compaction = None;
        topic.subscriptions.own_unacked_max = None;
        past
    }

    /// Drops the topics. Freeing millions of names at once would stall the lane, so those are left for later.
    pub fn leave_names_to(mut self, leftovers: &mut Leftovers) {
        self.iter_mut().for_each(|topic| leftovers.take(&mut topic.producers.names));
    }

    /// Lets a deleted topic's ledger id be used again, once its entries and its name have all gone.
    pub fn free(&mut self, ledger: LedgerId) {
        assert_ne!(self[ledger].life, Life::Live, "a live topic keeps its ledger id");
        self[ledger].life = Life::Free;
        self[ledger].charge = None;
        self.free.insert(ledger);
    }

    pub fn add(&mut self, name: TopicName) -> LedgerId {
        let ledger = self.add_vacant();
        self.reuse(ledger, name);
        ledger
    }

    /// Adds the place of a deleted topic.
    pub fn add_vacant(&mut self) -> LedgerId {
        let ledger = LedgerId(self.topics.len() as u32 + 1);
        // A place takes over half of what a quiet topic does, so few are spare.
        if self.topics.len() == self.topics.capacity() {
            self.topics.reserve_exact(self.topics.len() / 16 + 1);
        }
        self.topics.push(Topic::vacant(ledger));
        ledger
    }
}

impl Index<LedgerId> for Table {
    type Output = Topic;

    #[inline]
    fn index(&self, ledger: LedgerId) -> &Topic {
        &self.topics[ledger.0 as usize - 1]
    }
}

impl IndexMut<LedgerId> for Table {
    #[inline]
    fn index_mut(&mut self, ledger: LedgerId) -> &mut Topic {
        &mut self.topics[ledger.0 as usize - 1]
    }
}
