//! Giving a topic more partitions.
//!
//! The new ones get the subscriptions of the others before any producer can learn of them, so that no subscription misses
//! their first messages. They get them again once they are listed, for the subscriptions that were made meanwhile. Just
//! before that the first partition is told of them, and has them keep a bookmark for each subscription that comes later.
//!
//! Growths may overlap, as when a caller repeats a slow one. One may take back the other's copies only while those are not
//! listed, and whoever lists them first voids every such request that is still on its way, and then looks at each partition.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};

use probe::Bug;
use records::TopicName;
use records::intents::{Call, Growth, IntentId};
use records::partitions::PARTITIONS_MAX;
use smol_str::SmolStr;
use topics::MessageId;
use topics::admin::{Outcome, SubscriptionReport, TopicReport, Verb};
use topics::groups::Standing;

use super::at_once::{AT_ONCE, for_each};
use super::author::{Author, members_of};
use super::failure::{Failure, Kind};

/// How often the subscriptions are copied before the partitions are listed, if new ones keep coming.
const COPIES_MAX: usize = 3;

/// Gives a topic so many partitions, or finishes a growth that was interrupted.
pub async fn grow(author: Author<'_>, topic: &TopicName, partitions: u32) -> Result<(), Failure> {
    if author.is_feed(topic).await? {
        return Err(
            Kind::Refused.because(format!("{topic} is a feed, which has one partition for each shard"))
        );
    }
    let (path, wait) = (&*topic.path(), author.wait());
    let growth = loop {
        let asked = author.asked_at().await?;
        let before = author.partitions(topic).await?.len();
        if !(before..=PARTITIONS_MAX as usize).contains(&(partitions as usize)) {
            let reason = format!("{topic} can have from {before} to {PARTITIONS_MAX} partitions");
            return Err(Kind::OutOfRange.because(reason));
        }
        author.call::<()>(path, Call::CheckGrowth(partitions)).await?;
        let begin = Call::BeginGrowth(partitions, asked, author.0.fresh_id());
        match author.after_deletion(topic, || author.call::<Option<Growth>>(path, begin.clone())).await? {
            Some(growth) => break growth,
            None => wait.for_others(topic).await?,
        }
    };
    let members = members_of(topic, partitions)?;
    let added = members.get(growth.from as usize..).unwrap_or_default();
    if !added.is_empty() {
        author.0.await_heard(topic.namespace()).await?;
    }
    let old = &members[..members.len() - added.len()];
    let mut heirs = Heirs { author, topic, growth: Some(growth.id), old, added, copied: BTreeSet::new() };
    let outcome = async {
        // This makes them at their owners. A bookmark must not, or it could bring a deleted topic back.
        let unacked_max = author.inspect(&old[0], true).await?.unacked_max;
        author.change_if(added, &Verb::LimitUnacked(unacked_max), || heirs.is_wanted()).await?;
        while !heirs.disinherit().await? {}
        for _ in 0..COPIES_MAX {
            if !heirs.inherit(false).await? {
                break;
            }
        }
        author
            .after_deletion(topic, || author.call::<()>(path, Call::ListPartitions(partitions, growth.id)))
            .await?;
        if !added.is_empty() {
            author
                .change_if(&members[..1], &Verb::NoteGrowth(growth.from..partitions), || heirs.is_wanted())
                .await?;
        }
        if !probe::planted(Bug::GrowthCopiesTooEarly) {
            heirs.inherit(true).await?;
        }
        heirs.is_wanted().await?;
        author.call::<()>(path, Call::FinishGrowth(partitions, growth.id)).await
    };
    match outcome.await {
        // Another growth has overtaken this one, and done its work.
        Err(Failure { kind: Kind::Conflict, .. })
            if author.call::<Option<Growth>>(path, Call::FindGrowth).await?.is_none()
                && author.partitions(topic).await?.len() == partitions as usize =>
        {
            Ok(())
        }
        outcome => outcome,
    }
}

/// Gives a listed partition what a growth would, if one has added it, and then has its owner let clients in.
pub async fn inherit_again(author: Author<'_>, heir: &TopicName) -> Result<(), Failure> {
    let (Some(topic), Some(index)) = (&heir.parent(), heir.partition_index()) else {
        return Err(Kind::Refused.because(format!("{heir} is no partition")));
    };
    let from = author.call(&topic.path(), Call::CountBefore(index)).await?;
    let (old, added) = (&members_of(topic, from)?, std::slice::from_ref(heir));
    if from > 0 {
        let mut heirs = Heirs { author, topic, growth: None, old, added, copied: BTreeSet::new() };
        author.change_if(&old[..1], &Verb::NoteGrowth(from..index + 1), || heirs.is_wanted()).await?;
        heirs.inherit(false).await?;
    }
    author.change_all(added, &Verb::Inherit).await.map(drop)
}

/// Refuses a growth that would strand a compacted topic's keys. Their next values and their tombstones would go to other
/// partitions, and the old tables would keep the old values for good.
pub async fn check_keys(author: Author<'_>, topic: &TopicName, partitions: u32) -> Result<(), Failure> {
    let members = author.partitions(topic).await?;
    if members.len() >= partitions as usize {
        return Ok(());
    }
    for member in &members {
        let report = author.inspect(member, true).await?;
        if !report.ledgers.is_empty() || report.compaction.is_some_and(|table| table.messages > 0) {
            let reason = format!(
                "{topic} is compacted, and a key that moves to another partition would keep its old value in every \
                 view; copy it to a new topic, or force this if its producers keep each key's partition"
            );
            return if report.keeps_keys { Err(Kind::Refused.because(reason)) } else { Ok(()) };
        }
    }
    Ok(())
}

/// The new partitions, and what they have been given.
struct Heirs<'a> {
    author: Author<'a>,
    topic: &'a TopicName,
    /// `None` if it was finished, and an owner has lost its part.
    growth: Option<IntentId>,
    old: &'a [TopicName],
    added: &'a [TopicName],
    copied: BTreeSet<SmolStr>,
}

impl<'a> Heirs<'a> {
    /// Takes back what an earlier attempt has copied to those that are not listed, since no deletion has reached them.
    /// One with messages is spared: it is a partition that a restore has forgotten. Returns false if another growth has listed
    /// some meanwhile, so that it must begin again.
    async fn disinherit(&self) -> Result<bool, Failure> {
        let (count, unlisted) = self.unlisted().await?;
        let copies = for_each(unlisted, |heir| async move {
            let report = self.author.inspect(heir, true).await?;
            let copies =
                report.subscriptions.into_iter().filter(|each| each.durable && report.ledgers.is_empty());
            Ok::<_, Failure>(copies.map(|each| each.name).collect::<Vec<_>>())
        });
        let mut holders = BTreeMap::<SmolStr, Vec<TopicName>>::new();
        for (heir, names) in unlisted.iter().zip(copies.await?) {
            for name in names {
                holders.entry(name).or_default().push(heir.clone());
            }
        }
        for (name, heirs) in holders {
            if !self.take_back(name, &heirs, count).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// How many partitions are listed, and the new ones that are not.
    async fn unlisted(&self) -> Result<(usize, &'a [TopicName]), Failure> {
        let count = self.author.partitions(self.topic).await?.len();
        Ok((count, self.added.get(count.saturating_sub(self.old.len())..).unwrap_or_default()))
    }

    /// Removes copies for as long as only `count` partitions are listed, and returns false if that has ended first. A listed
    /// partition may have a new subscription of that name, or its bookmark. A subscription that has consumers is spared.
    async fn take_back(&self, name: SmolStr, heirs: &[TopicName], count: usize) -> Result<bool, Failure> {
        let are_unlisted = || async {
            Ok(self.unlisted().await?.0 == count || probe::planted(Bug::GrowthTakesBackTheListed))
        };
        match self.change_while(heirs, &Verb::Unsubscribe { name, force: false }, are_unlisted).await {
            Err(Failure { kind: Kind::Refused, .. }) => Ok(true),
            outcome => outcome,
        }
    }

    /// Changes the heirs only as they were while something `holds`. Returns false if that has ended first.
    async fn change_while<F: Future<Output = Result<bool, Failure>>>(
        &self,
        heirs: &[TopicName],
        verb: &Verb,
        holds: impl Fn() -> F,
    ) -> Result<bool, Failure> {
        let has_ended = AtomicBool::new(false);
        let is_wanted = || async {
            let is_wanted = self.is_wanted().await?;
            if is_wanted && !holds().await? {
                has_ended.store(true, Ordering::Relaxed);
                return Err(Kind::Conflict.because("it is no longer wanted"));
            }
            Ok(is_wanted)
        };
        match self.author.change_if(heirs, verb, is_wanted).await {
            Err(_) if has_ended.load(Ordering::Relaxed) => Ok(false),
            outcome => outcome.and(Ok(true)),
        }
    }

    /// Copies what they lack. Returns whether there was any subscription among that. Once they `are_listed`, nothing follows
    /// that could mend a mistake.
    async fn inherit(&mut self, are_listed: bool) -> Result<bool, Failure> {
        let TopicReport { unacked_max, compaction, .. } = self.author.inspect(&self.old[0], true).await?;
        // Setting the limit voids every earlier mark.
        if unacked_max.is_some() || are_listed {
            self.author.change_if(self.added, &Verb::LimitUnacked(unacked_max), || self.is_wanted()).await?;
        }
        // A topic that has been compacted keeps its keys from then on, with or without a threshold.
        if compaction.is_some() {
            self.author.change_if(self.added, &Verb::Compact, || self.is_wanted()).await?;
        }
        let mut subscriptions = self.bequest().await?;
        let names: BTreeSet<_> = subscriptions.keys().cloned().collect();
        for name in self.copied.difference(&names) {
            // Its consumer has deleted it while it was being copied.
            let (count, unlisted) = self.unlisted().await?;
            self.take_back(name.clone(), unlisted, count).await?;
        }
        if are_listed && !self.copied.is_empty() {
            // One that was copied may have been deleted since and made anew on the old partitions alone, or taken back.
            for heirs in self.added.chunks(AT_ONCE) {
                for report in for_each(heirs, |heir| self.author.inspect(heir, true)).await? {
                    self.copied =
                        &self.copied & &report.subscriptions.into_iter().map(|each| each.name).collect();
                }
            }
        }
        subscriptions.retain(|name, _| !self.copied.contains(name));
        let has_news = !subscriptions.is_empty();
        for (holder, each) in subscriptions.into_values() {
            let name = &each.name;
            // A copy that came after the subscription's deletion would bring it back.
            let is_kept = || async {
                let outcome =
                    self.author.0.ask(holder, Verb::PeekUnacked { name: name.clone(), nth: 0 }).await?;
                Ok(!matches!(outcome, Outcome::NoSubscription | Outcome::UnusedTopic)
                    || probe::planted(Bug::GrowthCopiesTheDeleted))
            };
            let verb = Verb::Subscribe {
                name: name.clone(),
                start: MessageId::EARLIEST,
                properties: Standing::bequeath(name, each.properties),
            };
            self.change_while(self.added, &verb, is_kept).await?;
        }
        self.copied = names;
        Ok(has_news)
    }

    /// The durable subscriptions that most partitions have, or that the first has ever had, each with a partition that has it.
    /// The others are meant for single partitions, and nobody would read their copies.
    async fn bequest(&self) -> Result<BTreeMap<SmolStr, (&'a TopicName, SubscriptionReport)>, Failure> {
        let (mut all, mut counts) = (BTreeMap::new(), BTreeMap::<SmolStr, usize>::new());
        let mut unsubscribed = None;
        for holders in self.old.chunks(AT_ONCE) {
            let reports = for_each(holders, |holder| self.author.inspect(holder, true)).await?;
            for (holder, report) in holders.iter().zip(reports) {
                unsubscribed.get_or_insert(report.unsubscribed);
                for each in report.subscriptions.into_iter().filter(|each| each.durable) {
                    *counts.entry(each.name.clone()).or_default() += 1;
                    all.entry(each.name.clone()).or_insert((holder, each));
                }
            }
        }
        let unsubscribed = unsubscribed.unwrap_or_default();
        all.retain(|name, (holder, _)| {
            **holder == self.old[0] || unsubscribed.may_have(name) || 2 * counts[name] > self.old.len()
        });
        Ok(all)
    }

    async fn is_wanted(&self) -> Result<bool, Failure> {
        let path = &*self.topic.path();
        let must_wait = self.author.call::<bool>(path, Call::IsBeingDeleted).await?;
        let stands = match self.growth {
            Some(id) => {
                let found = self.author.call::<Option<Growth>>(path, Call::FindGrowth).await?;
                found.is_some_and(|found| found.id == id)
            }
            None => self.author.members(self.topic).await?.contains(&self.added[0]),
        };
        if !stands {
            let reason = format!("another request has deleted or grown {} meanwhile", self.topic);
            return Err(Kind::Conflict.because(reason));
        }
        Ok(!must_wait)
    }
}

#[cfg(test)]
mod tests;
