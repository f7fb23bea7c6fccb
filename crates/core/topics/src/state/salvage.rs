//! What can be saved of a shard whose state ledger has lost entries, once an operator has accepted that.
//!
//! Every message that is still stored stays readable. A cursor is never guessed at: offsets depend on
//! records that may be lost, so a doubtful one goes back to the start, and errs towards redelivery.

use std::collections::{BTreeMap, BTreeSet};

use formats::{STATE_LEDGER, Unreadable};
use ledger::{ClosedGeneration, GenerationId, LedgerId, Payload, ShardId};
use records::TopicName;
use smol_str::SmolStr;

use super::format::StateError;
use crate::entries::Timeline;
use crate::stored::{Header, Record, SubscriptionId};
use crate::subscription::Subscription;
use crate::topic::{Table, Topic};

/// All that is taken from a record whose neighbours are missing: names.
#[derive(Default)]
struct Remains {
    name: Option<TopicName>,
    ordinal: Option<u64>,
    exclusive_epoch: Option<u64>,
    subscriptions: BTreeMap<SubscriptionId, SmolStr>,
}

/// Names topics whose own names are lost.
#[derive(Clone, Copy, Debug)]
pub struct LostTopicNamer {
    pub shard: ShardId,
    pub shards: u32,
}

impl LostTopicNamer {
    /// The last number is the first that makes lookups lead to this shard.
    fn name(self, ledger: LedgerId) -> TopicName {
        let mut names =
            (0u64..).map(|nth| format!("persistent://public/default/lost-{}-{ledger}-{nth}", self.shard));
        let name = names.find(|name| ShardId::of_topic(name, self.shards) == self.shard);
        let name = TopicName::parse(&name.expect("the numbers do not end")).expect("the name is well formed");
        tracing::warn!(
            "ledger {ledger} of shard {} has lost its topic's name, and is now {name}",
            self.shard
        );
        name
    }
}

/// The topics that any readable commit speaks of, with their subscriptions at the start.
/// Fails if something that is not lost cannot be read, because skipping it would give it up too.
pub fn gather<'a>(
    entries: impl Iterator<Item = (GenerationId, &'a Payload)>,
    namer: LostTopicNamer,
) -> Result<Table, Unreadable> {
    let mut topics = BTreeMap::<LedgerId, Remains>::new();
    for commit in beginnings_of_commits(entries)? {
        for (ledger, record) in commit.records()? {
            let topic = topics.entry(ledger).or_default();
            match record {
                Record::Created(name) => *topic = Remains { name: Some(name), ..Remains::default() },
                // A later use of the ledger may be among what is lost, so its entries are kept.
                Record::Deleted | Record::Vacant => *topic = Remains::default(),
                Record::Ordinal(ordinal) => topic.ordinal = Some(ordinal.into()),
                Record::LateOrdinal(ordinal) => topic.ordinal = Some(ordinal),
                Record::ExclusiveEpoch(epoch) => topic.exclusive_epoch = Some(epoch),
                Record::Subscribed(id, name) => drop(topic.subscriptions.insert(id, name)),
                Record::Unsubscribed(id) => drop(topic.subscriptions.remove(&id)),
                Record::Trimmed(_)
                | Record::Checkpoint { .. }
                | Record::Aged(_)
                | Record::Bygone(_)
                | Record::Place(..)
                | Record::Anchor(_)
                | Record::Uploads(_)
                | Record::EarlyChunks(_)
                | Record::Crossings(_)
                | Record::TrackedFrom(_)
                | Record::Counted(_)
                | Record::LimitsSeen(_)
                | Record::Acked(..)
                | Record::Rewound(_)
                | Record::Grown(_)
                | Record::Terminated
                | Record::Held(_)
                | Record::InUse(..)
                | Record::UnackedMax(_)
                | Record::Properties(..)
                | Record::Stored(_)
                | Record::Postponed(..) => {}
            }
        }
    }
    let mut table = Table::default();
    for (ledger, remains) in topics {
        if let Some(name) = remains.name.clone().filter(|name| table.find(name).is_none()) {
            fill_up_to(&mut table, LedgerId(ledger.0.saturating_sub(1)), namer);
            table.add(name);
        }
        fill_up_to(&mut table, ledger, namer);
        table.get_mut(ledger).into_iter().for_each(|topic| remains.restore(topic));
    }
    Ok(table)
}

/// A commit, up to its first lost entry.
struct Beginning {
    bytes: Vec<u8>,
    is_whole: bool,
    /// Where its generations' numbers first leap. The generations between may have been empty, or may be gone.
    leap_at: Option<usize>,
}

impl Beginning {
    /// What follows a leap is believed only if the commit is whole, and can be read to its last byte.
    fn records(&self) -> Result<Vec<(LedgerId, Record)>, Unreadable> {
        let Some(leap_at) = self.leap_at else { return decode(&self.bytes, self.is_whole) };
        let whole = self.is_whole.then(|| decode(&self.bytes, true).ok()).flatten();
        whole.map_or_else(|| decode(&self.bytes[..leap_at], false), Ok)
    }
}

fn decode(mut rest: &[u8], is_whole: bool) -> Result<Vec<(LedgerId, Record)>, Unreadable> {
    let mut records = Vec::new();
    while !rest.is_empty() {
        match postcard::take_from_bytes(rest) {
            Ok((record, after)) => {
                records.push(record);
                rest = after;
            }
            Err(postcard::Error::DeserializeUnexpectedEnd) if !is_whole => break,
            Err(error) => return Err(STATE_LEDGER.undecodable(error)),
        }
    }
    Ok(records)
}

fn beginnings_of_commits<'a>(
    entries: impl Iterator<Item = (GenerationId, &'a Payload)>,
) -> Result<Vec<Beginning>, Unreadable> {
    let mut commits = Vec::new();
    // While the last commit is unbroken: how many entries it has, and where its latest says that the snapshot begins.
    let mut unbroken: Option<(u64, Option<u64>)> = None;
    let mut previous = GenerationId::default();
    for (generation, entry) in entries {
        let has_leapt = generation > std::mem::replace(&mut previous, generation).next();
        match Header::unwrap(entry) {
            Ok((header, part)) => {
                if header.first {
                    commits.push(Beginning { bytes: Vec::new(), is_whole: false, leap_at: None });
                    unbroken = Some((1, header.snapshot_distance));
                } else {
                    // A generation that is gone altogether leaves no lost entry behind, only a leap in the distances.
                    let follows = |&(count, distance): &(u64, Option<u64>)| {
                        header.snapshot_distance == distance.map(|distance| distance + 1)
                            || (header.last && header.snapshot_distance == Some(count))
                    };
                    unbroken =
                        unbroken.filter(follows).map(|(count, _)| (count + 1, header.snapshot_distance));
                }
                if let Some(commit) = commits.last_mut().filter(|_| unbroken.is_some()) {
                    if has_leapt && !header.first {
                        commit.leap_at.get_or_insert(commit.bytes.len());
                    }
                    commit.bytes.extend_from_slice(part);
                    commit.is_whole = header.last;
                }
                unbroken.take_if(|_| header.last);
            }
            Err(StateError::Unreadable(cause)) => return Err(cause),
            Err(StateError::Lost | StateError::NoSnapshot | StateError::Mismatch(_)) => unbroken = None,
        }
    }
    Ok(commits)
}

impl Remains {
    fn restore(&self, topic: &mut Topic) {
        topic.ordinal = self.ordinal.unwrap_or(topic.ordinal);
        topic.producers.exclusive_epoch = self.exclusive_epoch;
        for (&id, name) in &self.subscriptions {
            if topic.subscriptions.named(name).is_none() {
                topic.subscriptions.add(Subscription::new(id, name.clone(), true));
            }
        }
    }
}

/// Gives each topic its closed ledgers, and rewinds those whose state is not whole or does not fit them.
pub fn link_chains(table: &mut Table, closed: &[ClosedGeneration], namer: LostTopicNamer, is_whole: bool) {
    for generation in closed {
        for (&ledger, &extent) in generation.ledgers.iter().filter(|(ledger, _)| **ledger != LedgerId::STATE)
        {
            fill_up_to(table, ledger, namer);
            table[ledger].entries.chain.extend(generation.id, extent, generation.closed_at);
        }
    }
    separate_ordinals(table);
    for topic in table.iter_mut().filter(|topic| !(is_whole && fits(topic))) {
        tracing::warn!(topic = %topic.name, "its subscriptions go back to the start");
        topic.entries.checkpoint = topic.entries.chain.end();
        topic.entries.anchor = None;
        topic.entries.timeline = Timeline::default();
        topic.producers.names.forget_entries();
        topic.places.rewind(topic.entries.chain.start().offset);
        topic.producers.uploads.iter_mut().for_each(|uploads| uploads.forget_progress());
        topic
            .subscriptions
            .iter_mut()
            .for_each(|subscription| subscription.reset(topic.entries.chain.start().offset));
    }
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

/// Whether the topic's cursors and checkpoint speak only of what its chain holds.
pub fn fits(topic: &Topic) -> bool {
    let held = topic.entries.chain.start().offset..=topic.entries.chain.end();
    held.contains(&topic.entries.checkpoint)
        && topic.entries.anchor.is_none_or(|anchor| topic.entries.chain.agrees_with(anchor))
        && topic.entries.timeline.end() <= topic.entries.checkpoint
        && topic.subscriptions.iter().all(|each| {
            each.cursor.lies_in(&held)
                && each.postponed.stretches().iter().all(|stretch| stretch.offsets.end <= *held.end())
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
