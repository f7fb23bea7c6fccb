//! What can be saved of a shard whose state ledger has lost entries, once an operator has accepted that.
//!
//! Every message that is still stored stays readable. A cursor is never guessed at: offsets depend on
//! records that may be lost, so a doubtful one goes back to the start, and errs towards redelivery.

use std::collections::{BTreeMap, BTreeSet};

use formats::{STATE_LEDGER, Unreadable};
use ledger::{ClosedGeneration, GenerationId, LedgerId, Payload, ShardId, Tenure};
use records::TopicName;
use smol_str::SmolStr;

use super::format::StateError;
use super::salvaged_transactions::SalvagedTransactions;
use crate::entries::{Offset, Timeline};
use crate::feed::{Source, Translation};
use crate::homed_groups::Groups;
use crate::stored::{EntriesRecord, FeedRecord, Header, Record, SubscriptionId};
use crate::subscription::Subscription;
use crate::topic::{Table, Topic};

/// All that is taken from a record whose neighbours are missing: names, and what transactions have left.
#[derive(Debug, Default)]
struct Remains {
    name: Option<TopicName>,
    /// Where that name was read, unless its commit is known to have been finished. The next owner ignores a commit that
    /// was not, and may give the ledger to another topic.
    unproven: Option<(GenerationId, Tenure)>,
    ordinal: Option<u64>,
    exclusive_epoch: Option<u64>,
    translation: Vec<u32>,
    subscriptions: BTreeMap<SubscriptionId, SmolStr>,
    transactions: SalvagedTransactions,
    /// An offset that is too old means redelivery. Without one, most consumers would skip to the end.
    groups: Option<Box<Groups>>,
}

/// Names topics whose own names are lost.
#[derive(Clone, Copy, Debug)]
pub struct LostTopicNamer {
    pub shard: ShardId,
    pub shards: u32,
}

impl LostTopicNamer {
    fn name(self, ledger: LedgerId) -> TopicName {
        let name = TopicName::of_salvaged(self.shard, ledger, self.shards);
        tracing::warn!(
            "ledger {ledger} of shard {} has lost its topic's name, and is now {name}",
            self.shard
        );
        name
    }
}

/// Collects the topics that any readable commit speaks of, an entry at a time. Each commit is read up to its first lost
/// entry. It fails if something that is not lost cannot be read, because skipping that would give it up too.
#[derive(Debug, Default)]
pub struct Gathering {
    topics: BTreeMap<LedgerId, Remains>,
    /// Those of the last entry.
    generation: GenerationId,
    tenure: Tenure,
    /// The ledgers that the last commit of that tenure has named.
    named: Vec<LedgerId>,
    /// The last commit, while it is unbroken.
    commit: Option<Commit>,
    /// The highest index that any record has named.
    pub highest_index: u64,
}

#[derive(Debug, Default)]
struct Commit {
    entries: u64,
    /// Where its latest entry says that the snapshot begins.
    distance: Option<u64>,
    undecoded: Vec<u8>,
    /// How much was left over when it was last decoded. A long record is tried again only when that has doubled.
    left_over: usize,
    /// The records that follow a leap in the generations' numbers. Those between may have been empty, or may be gone.
    /// So these are believed only if the commit is whole, and can be read to its last byte.
    doubtful: Option<Vec<(LedgerId, Record)>>,
}

impl Gathering {
    pub fn take(
        &mut self,
        generation: GenerationId,
        tenure: Tenure,
        entry: &Payload,
    ) -> Result<(), Unreadable> {
        if tenure != self.tenure {
            self.end_commit()?;
            self.named.clear();
            self.tenure = tenure;
        }
        let has_leapt = generation > std::mem::replace(&mut self.generation, generation).next();
        let (header, part) = match Header::unwrap(entry) {
            Ok(entry) => entry,
            Err(StateError::Unreadable(cause)) => return Err(cause),
            Err(StateError::Lost | StateError::NoSnapshot | StateError::Mismatch(_)) => {
                return self.end_commit();
            }
        };
        // A generation that is gone altogether leaves no lost entry behind, only a leap in the distances.
        let follows = |commit: &Commit| {
            header.snapshot_distance == commit.distance.map(|distance| distance + 1)
                || (header.last && header.snapshot_distance == Some(commit.entries))
        };
        if header.first || !self.commit.as_ref().is_some_and(follows) {
            self.end_commit()?;
            // An owner finishes one commit before it begins the next.
            if header.first || header.last {
                self.prove_names();
            }
            self.commit = header.first.then(Commit::default);
        } else if has_leapt {
            self.decode(false)?;
            self.commit.iter_mut().for_each(|commit| _ = commit.doubtful.get_or_insert_default());
        }
        let Some(commit) = &mut self.commit else { return Ok(()) };
        commit.entries += 1;
        commit.distance = header.snapshot_distance;
        commit.undecoded.extend_from_slice(part);
        if header.last || commit.undecoded.len() >= 2 * commit.left_over {
            self.decode(header.last)?;
        }
        let doubtful = self.commit.take_if(|_| header.last).and_then(|commit| commit.doubtful);
        for (ledger, record) in doubtful.into_iter().flatten() {
            self.note(ledger, record);
        }
        if header.last {
            self.prove_names();
        }
        Ok(())
    }

    fn note(&mut self, ledger: LedgerId, record: Record) {
        self.highest_index = self.highest_index.max(match record {
            Record::Entries(EntriesRecord::NextIndex(index) | EntriesRecord::Leapt { to: index, .. }) => {
                index
            }
            Record::Entries(EntriesRecord::Leaps(leaps)) => leaps.floor.saturating_add(leaps.lead),
            _ => 0,
        });
        let remains = self.topics.entry(ledger).or_default();
        let is_news = matches!(&record, Record::Created(name)
            if remains.unproven.is_some() || remains.name.as_ref() != Some(name));
        remains.note(record);
        if is_news {
            remains.unproven = Some((self.generation, self.tenure));
            self.named.push(ledger);
        }
    }

    fn prove_names(&mut self) {
        for ledger in self.named.drain(..) {
            self.topics.entry(ledger).or_default().unproven = None;
        }
    }

    /// Forgets each unproven name that could stand over another topic's messages, or in the way of a proven one.
    fn forget_unproven(&mut self, closed: &[ClosedGeneration]) {
        for (ledger, remains) in &mut self.topics {
            let Some((generation, tenure)) = remains.unproven else { continue };
            // Nothing is appended to a ledger before its name is confirmed, and it keeps that while it has entries.
            match closed.iter().find(|it| it.ledgers.contains(*ledger)) {
                Some(oldest) if oldest.last() <= generation || oldest.tenure == tenure => {
                    remains.unproven = None
                }
                Some(_) => (remains.name, remains.ordinal) = (None, None),
                None => {}
            }
        }
        let proven = self.topics.values().filter(|it| it.unproven.is_none());
        let proven: BTreeSet<_> = proven.filter_map(|it| it.name.clone()).collect();
        for remains in self.topics.values_mut().filter(|it| it.unproven.is_some()) {
            if remains.name.take_if(|name| proven.contains(name)).is_some() {
                remains.ordinal = None;
            }
        }
    }

    /// Takes what is left of a commit that has lost its end.
    fn end_commit(&mut self) -> Result<(), Unreadable> {
        self.decode(false)?;
        self.commit = None;
        Ok(())
    }

    fn decode(&mut self, is_whole: bool) -> Result<(), Unreadable> {
        let Some(mut commit) = self.commit.take() else { return Ok(()) };
        let mut rest = commit.undecoded.as_slice();
        while !rest.is_empty() {
            match (postcard::take_from_bytes(rest), &mut commit.doubtful) {
                (Ok(((ledger, record), after)), doubtful) => {
                    match (doubtful, record) {
                        // These are the bulk of a state, and a salvage takes nothing from them.
                        (Some(_), Record::Checkpoint { .. }) => {}
                        (Some(doubtful), record) => doubtful.push((ledger, record)),
                        (None, record) => self.note(ledger, record),
                    }
                    rest = after;
                }
                (Err(postcard::Error::DeserializeUnexpectedEnd), _) if !is_whole => break,
                (Err(error), None) => return Err(STATE_LEDGER.undecodable(error)),
                (Err(_), Some(_)) => return Ok(()),
            }
        }
        commit.left_over = rest.len();
        commit.undecoded.drain(..commit.undecoded.len() - commit.left_over);
        self.commit = Some(commit);
        Ok(())
    }

    /// What is to be restored once the topics have their chains.
    pub fn take_transactions(&mut self) -> Result<Vec<(LedgerId, SalvagedTransactions)>, Unreadable> {
        self.end_commit()?;
        Ok(self
            .topics
            .iter_mut()
            .map(|(&ledger, remains)| (ledger, std::mem::take(&mut remains.transactions)))
            .collect())
    }

    /// The topics, with their subscriptions at the start.
    pub fn finish(mut self, closed: &[ClosedGeneration], namer: LostTopicNamer) -> Result<Table, Unreadable> {
        self.end_commit()?;
        self.forget_unproven(closed);
        let mut table = Table::default();
        for (ledger, mut remains) in self.topics {
            if let Some(name) = remains.name.clone().filter(|name| table.find(name).is_none()) {
                fill_up_to(&mut table, LedgerId(ledger.0.saturating_sub(1)), namer);
                table.add(name);
            }
            fill_up_to(&mut table, ledger, namer);
            table.get_mut(ledger).into_iter().for_each(|topic| remains.restore(topic));
        }
        Ok(table)
    }
}

impl Remains {
    fn note(&mut self, record: Record) {
        match record {
            Record::Created(name) => *self = Remains { name: Some(name), ..Remains::default() },
            // A later use of the ledger may be among what is lost, so its entries are kept.
            Record::Deleted | Record::Vacant => *self = Remains::default(),
            Record::Ordinal(ordinal) => self.ordinal = Some(ordinal.into()),
            Record::LateOrdinal(ordinal) => self.ordinal = Some(ordinal),
            Record::ExclusiveEpoch(epoch) => self.exclusive_epoch = Some(epoch),
            Record::Subscribed(id, name) => drop(self.subscriptions.insert(id, name)),
            Record::Unsubscribed(id) => drop(self.subscriptions.remove(&id)),
            Record::Feed(FeedRecord::Translation(versions)) => self.translation = versions,
            Record::Trimmed(base) => self.transactions.base = Some(base),
            Record::Anchor(anchor) => self.transactions.anchor = Some(anchor),
            Record::Transaction(record) => self.transactions.note(record),
            Record::Group(name, record) => self.groups.get_or_insert_default().apply(name, *record),
            Record::Checkpoint { .. }
            | Record::Aged(_)
            | Record::Bygone(_)
            | Record::Place(..)
            | Record::Uploads(_)
            | Record::Crossings(_)
            | Record::TrackedFrom(_)
            | Record::Counted(_)
            | Record::LimitsSeen(_)
            | Record::Acked(..)
            | Record::Rewound(_)
            | Record::EarlyChunks(_)
            | Record::Grown(_)
            | Record::AwaitsInheritance(_)
            | Record::FormerSubscriptions(_)
            | Record::Backlog(_)
            | Record::Terminated
            | Record::Held(_)
            | Record::InUse(..)
            | Record::UnackedMax(_)
            | Record::Properties(..)
            | Record::Stored(_)
            | Record::Quirk(_)
            | Record::Devices(_)
            | Record::Entries(_)
            | Record::Feed(_)
            | Record::Compaction(_)
            | Record::Delayed(..)
            | Record::Postponed(..) => {}
        }
    }

    fn restore(&mut self, topic: &mut Topic) {
        topic.groups = self.groups.take();
        topic.ordinal = self.ordinal.unwrap_or(topic.ordinal);
        topic.producers.exclusive_epoch = self.exclusive_epoch;
        topic.translation = Translation::new(&self.translation);
        for (&id, name) in &self.subscriptions {
            if topic.subscriptions.named(name).is_none() {
                topic.subscriptions.add(Subscription::new(id, name.clone(), true));
            }
        }
    }
}

/// Knows a feed's partition by its name, as its creation did. The record that says so may be lost although the name is not.
pub fn find_feeds(table: &mut Table, sharding: &records::Sharding) {
    for ledger in table.ledgers().collect::<Vec<_>>() {
        if sharding.is_feeds(&table[ledger].name) {
            table.make_feed(ledger);
        }
    }
}

/// Gives each topic its closed ledgers, and rewinds those whose state is not whole or does not fit them. Returns the
/// highest index to which any of those is known to have counted.
pub fn link_chains(
    table: &mut Table,
    closed: &[ClosedGeneration],
    namer: LostTopicNamer,
    is_whole: bool,
) -> u64 {
    let mut highest = 0;
    for generation in closed {
        for (ledger, extent) in generation.ledgers.iter().filter(|(ledger, _)| ledger.is_topic()) {
            fill_up_to(table, ledger, namer);
            table[ledger].entries.chain.add_closed(generation, ledger, extent);
        }
    }
    separate_ordinals(table);
    let doubtful: BTreeSet<_> =
        table.ledgers().filter(|&ledger| !(is_whole && fits_with_tables(table, ledger))).collect();
    for &ledger in &doubtful {
        highest = highest.max(rewind(&mut table[ledger], 0));
    }
    for feed in table.feeds().map(|(ledger, _)| ledger).collect::<Vec<_>>() {
        let sources: Vec<_> = table.covered_by(feed).chain(table.sources_of(feed)).collect();
        // Its pointers may name other entries now. So it leaves them behind, and every entry gets a new one.
        if sources.iter().chain([&feed]).any(|ledger| doubtful.contains(ledger)) {
            let end = table[feed].entries.chain.stored_end();
            highest = highest.max(rewind(&mut table[feed], end));
            for ledger in sources {
                table[ledger].source = Some(Source::load(feed, Some(table[ledger].entries.chain.start())));
            }
        }
    }
    highest
}

/// Forgets all that depends on offsets, and has the topic and its subscriptions begin at `start` or its first ledger. Returns
/// the index to which it had counted.
fn rewind(topic: &mut Topic, start: Offset) -> u64 {
    tracing::warn!(topic = %topic.name, "its subscriptions go back to the start");
    topic.entries.chain.start_at(start);
    topic.entries.checkpoint = topic.entries.chain.stored_end();
    topic.entries.anchor = None;
    // The count begins again, beyond all that it can have reached.
    let counted_to = topic.entries.indices.take().map_or(0, |indices| indices.end());
    topic.forget_withheld();
    topic.forget_tables();
    topic.sizes = Default::default();
    topic.entries.timeline = Timeline::default();
    topic.producers.names.forget_entries();
    topic.places.rewind(topic.entries.chain.start());
    topic.producers.uploads.get_or_insert_default().forget_progress();
    topic.subscriptions.iter_mut().for_each(|subscription| subscription.rewind(topic.entries.chain.start()));
    counted_to
}

/// A topic whose ordinal is lost goes by its ledger id. If that is another topic's ordinal, the two would share ids.
fn separate_ordinals(table: &mut Table) {
    let recorded: BTreeSet<_> = table
        .iter_mut()
        .filter(|topic| topic.ordinal != u64::from(topic.ledger.0))
        .map(|topic| topic.ordinal)
        .collect();
    let mut highest = recorded.last().copied().unwrap_or(0).max(table.len() as u64);
    for topic in table
        .iter_mut()
        .filter(|topic| topic.ordinal == u64::from(topic.ledger.0) && recorded.contains(&topic.ordinal))
    {
        highest = highest.saturating_add(1);
        topic.ordinal = highest;
    }
}

/// Whether a topic [fits], and so do its shelves and its tables.
pub fn fits_with_tables(table: &Table, ledger: LedgerId) -> bool {
    fits(&table[ledger])
        && table.has_tables_of(ledger)
        && table[ledger]
            .compaction
            .as_ref()
            .is_none_or(|it| it.shelves.iter().all(|&shelf| fits(&table[shelf])))
}

/// Whether the topic's cursors and checkpoint speak only of what its chain holds.
pub fn fits(topic: &Topic) -> bool {
    let held = topic.entries.chain.start()..=topic.entries.chain.stored_end();
    held.contains(&topic.entries.checkpoint)
        && topic.entries.anchor.is_none_or(|anchor| topic.entries.chain.agrees_with(anchor))
        && topic.entries.timeline.end() <= topic.entries.checkpoint
        && topic.subscriptions.iter().all(|each| {
            let start = if each.view().is_some() && !topic.tables().is_empty() { 0 } else { *held.start() };
            each.cursor.lies_in(&(start..=*held.end()))
                && each
                    .dispatcher
                    .postponed()
                    .stretches()
                    .iter()
                    .all(|stretch| stretch.offsets.end <= *held.end())
        })
}

fn fill_up_to(table: &mut Table, last: LedgerId, namer: LostTopicNamer) {
    while table.len() < last.0 as usize {
        table.add(namer.name(LedgerId(table.len() as u32 + 1)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gather<'a>(
        mut entries: impl Iterator<Item = (GenerationId, &'a Payload)>,
        namer: LostTopicNamer,
    ) -> Result<Table, Unreadable> {
        let mut gathering = Gathering::default();
        entries.try_for_each(|(generation, entry)| gathering.take(generation, Tenure(1), entry))?;
        gathering.finish(&[], namer)
    }

    #[test]
    fn the_parts_of_two_commits_are_not_joined_across_a_generation_that_is_gone() {
        let (namer, name) =
            (LostTopicNamer { shard: ShardId(0), shards: 1 }, TopicName::parse("freight").unwrap());
        let mut commit = Vec::new();
        Record::Created(name.clone()).write(LedgerId(1), &mut commit);
        let (head, tail) = commit.split_at(5);
        let entry = |distance, first, last, part| {
            Header { snapshot_distance: Some(distance), first, last }.wrap(part)
        };
        for (is_whole, distance) in [(false, 5), (true, 1)] {
            let begun = [entry(4, true, false, head), entry(distance, false, is_whole, tail)];
            let entries =
                begun.into_iter().chain([entry(9, false, true, &[u8::MAX; 12])]).collect::<Vec<_>>();
            let entries = [1, 1, 3].map(GenerationId).into_iter().zip(&entries);
            assert!(gather(entries, namer).unwrap().find(&name).is_some());
        }
    }

    /// The names that are saved of entries in these generations, with these distances.
    fn saved(parts: &[(u64, Option<u64>, &[u8])], is_finished: bool) -> Vec<String> {
        let entry = |(index, &(generation, snapshot_distance, part))| {
            let last = is_finished && index == parts.len() - 1;
            (GenerationId(generation), Header { snapshot_distance, first: index == 0, last }.wrap(part))
        };
        let entries: Vec<_> = parts.iter().enumerate().map(entry).collect();
        let entries = entries.iter().map(|(generation, entry)| (*generation, entry));
        let mut table = gather(entries, LostTopicNamer { shard: ShardId(0), shards: 1 }).unwrap();
        table.iter_mut().map(|topic| topic.name.to_string().rsplit('/').next().unwrap().into()).collect()
    }

    #[test]
    fn a_gap_that_the_distances_do_not_show_makes_up_no_name_and_closes_no_shard() {
        let mut commit = Vec::new();
        for (ledger, name) in [(1, "freight"), (2, "invoices")] {
            Record::Created(TopicName::parse(name).unwrap()).write(LedgerId(ledger), &mut commit);
        }
        let (head, tail) = commit.split_at(commit.len() - 3);
        // A shard's first snapshot names no distance before its last entry.
        assert_eq!(saved(&[(1, None, head), (3, None, b"xyz")], false), ["freight"]);
        assert_eq!(saved(&[(1, None, head), (3, None, &[u8::MAX; 12])], false), ["freight"]);
        assert_eq!(saved(&[(1, Some(4), head), (3, Some(5), &[u8::MAX; 12])], true), ["freight"]);
        // Nothing is missing from these.
        assert_eq!(saved(&[(1, None, head), (2, None, tail)], false), ["freight", "invoices"]);
        assert_eq!(saved(&[(1, None, head), (3, Some(1), tail)], true), ["freight", "invoices"]);
    }

    /// An entry, with its generation and the tenure of that.
    fn entry(at: (u64, u64), (first, last): (bool, bool), created: &[(u32, &str)]) -> ((u64, u64), Payload) {
        let mut part = Vec::new();
        for &(ledger, name) in created {
            Record::Created(TopicName::parse(name).unwrap()).write(LedgerId(ledger), &mut part);
        }
        (at, Header { snapshot_distance: None, first, last }.wrap(&part))
    }

    const BEGUN: (bool, bool) = (true, false);
    const WHOLE: (bool, bool) = (true, true);

    /// The names that are saved of these entries, if the first ledger has messages in that generation of that tenure.
    fn names(entries: &[((u64, u64), Payload)], messages_in: Option<(u64, u64)>) -> Vec<String> {
        let mut gathering = Gathering::default();
        for ((generation, tenure), entry) in entries {
            gathering.take(GenerationId(*generation), Tenure(*tenure), entry).unwrap();
        }
        let closed = messages_in.map(|(generation, tenure)| ClosedGeneration {
            format: Default::default(),
            id: GenerationId(generation),
            tenure: Tenure(tenure),
            ledgers: [(LedgerId(1), ledger::Extent { entries: 1, bytes: 1 })].into(),
            closed_at: Default::default(),
            seats: Default::default(),
            extra_holders: Default::default(),
            repairs: Default::default(),
            vouched: Default::default(),
            lost: Default::default(),
            released: Default::default(),
            volume: None,
            archived: None,
        });
        let mut table =
            gathering.finish(closed.as_slice(), LostTopicNamer { shard: ShardId(0), shards: 1 }).unwrap();
        table.iter_mut().map(|topic| topic.name.to_string().rsplit('/').next().unwrap().into()).collect()
    }

    /// The first owner dies in the middle of a commit. The second gives the ledger to another topic, and that is lost.
    #[test]
    fn a_name_from_an_unfinished_commit_is_not_given_to_a_later_owners_messages() {
        let begun = || entry((1, 1), BEGUN, &[(1, "freight")]);
        assert_eq!(names(&[begun()], Some((3, 2))), ["lost-0-1-0"]);
        assert_eq!(names(&[begun(), entry((3, 2), WHOLE, &[])], Some((3, 2))), ["lost-0-1-0"]);
        assert_eq!(
            names(&[begun(), entry((3, 2), WHOLE, &[(2, "freight")])], None),
            ["lost-0-1-0", "freight"]
        );
    }

    #[test]
    fn a_name_from_a_commit_without_an_end_is_kept_if_anything_bears_it_out() {
        let begun = |at| entry(at, BEGUN, &[(1, "freight")]);
        for messages_in in [None, Some((1, 1)), Some((3, 2))] {
            assert_eq!(names(&[begun((2, 2))], messages_in), ["freight"]);
        }
        for entries in [
            [begun((1, 1)), entry((2, 1), BEGUN, &[])],
            [begun((1, 1)), entry((2, 1), (false, true), &[])],
            [entry((1, 1), WHOLE, &[(1, "freight")]), begun((2, 2))],
            [begun((1, 1)), entry((2, 2), WHOLE, &[(1, "freight")])],
        ] {
            assert_eq!(names(&entries, Some((3, 3))), ["freight"]);
        }
    }

    #[test]
    fn a_topic_whose_ordinal_is_lost_does_not_take_anothers() {
        let namer = LostTopicNamer { shard: ShardId(0), shards: 1 };
        let mut table = Table::default();
        fill_up_to(&mut table, LedgerId(3), namer);
        table[LedgerId(1)].ordinal = 3;
        link_chains(&mut table, &[], namer, false);
        assert_eq!(table.iter_mut().map(|topic| topic.ordinal).collect::<Vec<_>>(), [3, 2, 4]);
    }
}
