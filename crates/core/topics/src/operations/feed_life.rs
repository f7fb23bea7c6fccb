//! Creating a feed's partition, taking its sources in, and letting them go.

use ledger::log::Log;
use ledger::{LedgerId, Now};
use records::{TopicName, feed};

use crate::api::admin::{Outcome, RequestId};
use crate::api::{Events, Refusal, RefusalKind};
use crate::feed::Source;
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::{Context, WaitingAttach};
use crate::stored::{FeedRecord, Record};
use crate::topic::released;

/// Refuses a new topic if it is a feed's partition, and another feed has some of its sources. The catalogue allows no such
/// thing, but may have been restored from before the other was declared.
pub fn check_overlap(shard: &Shard, name: &TopicName) -> Result<(), Refusal> {
    match overlapping(shard, name).first() {
        Some((_, other)) => Err(RefusalKind::NotAllowed.because(format!(
            "it overlaps the feed {other}; delete this one, and create that one again to delete it"
        ))),
        None => Ok(()),
    }
}

/// The partitions of other feeds that have some of this partition's sources, with those feeds' names.
pub fn overlapping<'a>(shard: &'a Shard, name: &TopicName) -> Vec<(LedgerId, &'a str)> {
    let Some(own) = feed::of_partition(name.as_str()) else { return Vec::new() };
    shard.table.feeds().filter(|&(_, other)| other != own && feed::overlap(own, other)).collect()
}

/// Makes a new topic a feed's partition, or else a source if a feed covers it.
pub fn on_created(shard: &mut Shard, ledger: LedgerId, is_partition: bool, now: Now) {
    let name = shard.table[ledger].name.as_str();
    if is_partition {
        shard.table.make_feed(ledger);
        shard.writer.record(ledger, &Record::Feed(FeedRecord::Partition), now);
        return shard.writer.when_durable(Action::BeginFeed(ledger, None));
    }
    let Some((feed, _)) = shard.table.feeds().find(|(_, feed)| feed::covers(feed, name)) else { return };
    if has_begun(shard, feed) {
        take_in(shard, feed, ledger, now);
    }
}

/// The partition's creation is confirmed, so the topics that it covers become its sources. An operator who has asked for
/// that is answered once it is confirmed too.
pub fn begin(shard: &mut Shard, feed: LedgerId, asker: Option<RequestId>, now: Now) {
    let exists = shard.table.feeds().any(|(ledger, _)| ledger == feed);
    if exists && !has_begun(shard, feed) {
        shard.table[feed].feed.get_or_insert_default().has_begun = true;
        let mut newcomers: Vec<_> = shard.table.covered_by(feed).collect();
        newcomers.retain(|&ledger| shard.table[ledger].source.is_none());
        newcomers.sort_unstable();
        for &ledger in &newcomers {
            take_in(shard, feed, ledger, now);
        }
        for action in shard.pending.actions() {
            if let Action::Publish(publish) = action
                && newcomers.binary_search(&publish.ledger).is_ok()
                && let Some(source) = &mut shard.table[publish.ledger].source
            {
                *source = Source::new(feed, source.next + 1);
            }
        }
    }
    if let Some(id) = asker {
        shard.writer.when_durable(Action::Outcome(id, if exists { Outcome::Done } else { Outcome::Changed }));
    }
}

fn has_begun(shard: &Shard, feed: LedgerId) -> bool {
    shard.table[feed].feed.as_ref().is_some_and(|partition| partition.has_begun)
}

fn take_in(shard: &mut Shard, feed: LedgerId, ledger: LedgerId, now: Now) {
    let topic = &mut shard.table[ledger];
    topic.source = Some(Source::new(feed, topic.entries.chain.stored_end()));
    shard.writer.touch(ledger, now);
}

/// Lets a topic's sources go, if it is a feed's partition.
pub fn on_deleted(shard: &mut Shard, deleted: LedgerId, now: Now) {
    for ledger in shard.table.sources_of(deleted) {
        shard.table[ledger].source = None;
        shard.table[ledger].translation.on_feed_deleted();
        shard.writer.record(ledger, &Record::Feed(FeedRecord::NoSource), now);
    }
}

/// Tells a topic the numbers that feeds have for the versions of its own schema.
pub fn translate(shard: &mut Shard, ledger: LedgerId, versions: Vec<u32>, now: Now) {
    let topic = &mut shard.table[ledger];
    if topic.translation.learn(&versions, topic.source.is_some()) {
        shard.writer.record(ledger, &Record::Feed(FeedRecord::Translation(versions)), now);
        shard.writer.when_durable(Action::TranslationSaved(ledger));
    }
}

/// Passes on what the catalogue has said of those numbers to a producer's attach, unless a feed has outdated that.
pub fn translate_for(shard: &mut Shard, ledger: LedgerId, waiting: &mut WaitingAttach, now: Now) {
    let is_current = waiting.feeds_made_before == shard.table.feeds_made()
        || probe::planted(probe::Bug::FeedTrustsEarlierAdmission);
    if let Some(versions) = waiting.translation.take().filter(|versions| is_current || !versions.is_empty()) {
        translate(shard, ledger, versions, now);
    }
}

/// Brings up to date what a topic must keep for a feed. Call it right before its retention is applied.
pub fn review(shard: &mut Shard, ledger: LedgerId, cx: &Context<impl Log, impl Events>) {
    let Some(mut source) = shard.table[ledger].source.take() else { return };
    let partition = &mut shard.table[source.feed];
    partition.review_policies(&cx.shared.policies);
    let has_readers = partition.subscriptions.iter().any(|subscription| !subscription.durable);
    let retention = has_readers.then(|| cx.shared.policies.retention_of(&partition.name)).flatten();
    let released = released(partition, retention.unwrap_or_default(), cx.now.wall);
    source.review(released, partition.entries.chain.stored_end());
    shard.table[ledger].source = Some(source);
}
