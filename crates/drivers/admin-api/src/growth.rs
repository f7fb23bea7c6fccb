//! Giving a topic more partitions.
//!
//! The new ones get the subscriptions of the first before any producer can learn of them, so that no subscription misses
//! their first messages. They get them again once they are listed, for the subscriptions that were made meanwhile. Just
//! before that the first partition is told of them, and has them keep a bookmark for each subscription that comes later.

use std::collections::{BTreeMap, BTreeSet};

use ::topics::MessageId;
use ::topics::admin::{TopicReport, Verb};
use axum::http::StatusCode;
use metadata::catalogue::{deletions, growths, topics};
use records::TopicName;
use records::intents::Growth;
use records::partitions::PARTITIONS_MAX;
use smol_str::SmolStr;

use crate::api::{Api, DONE, Done};
use crate::failure::Failure;
use crate::owner::{for_each, members_of};
use crate::retention;

/// How often the subscriptions are copied before the partitions are listed, if new ones keep coming.
const COPIES_MAX: usize = 3;

pub async fn grow(api: &Api, topic: &TopicName, partitions: u32) -> Done {
    let (api, path, wait) = (&api.to_the_end(), &*topic.path(), api.wait());
    let growth = loop {
        let asked = api.asked_at().await?;
        let before = api.partitions(topic).await?.len();
        if !(before..=PARTITIONS_MAX as usize).contains(&(partitions as usize)) {
            let reason = format!("{topic} can have from {before} to {PARTITIONS_MAX} partitions");
            return Err(Failure::new(StatusCode::UNPROCESSABLE_ENTITY, reason));
        }
        topics::check_growth(&api.store, path, partitions).await?;
        match api.after_deletion(topic, || growths::begin(&api.store, path, partitions, asked)).await? {
            Some(growth) => break growth,
            None => wait.for_others(topic).await?,
        }
    };
    let members = members_of(topic, partitions)?;
    let added = members.get(growth.from as usize..).unwrap_or_default();
    if !added.is_empty() {
        retention::await_heard(&*api.broker, &api.store, topic.namespace(), api.broker.patience()).await?;
    }
    let mut heirs = Heirs { api, topic, growth, first: &members[0], added, copied: BTreeSet::new() };
    let outcome = async {
        // This makes them at their owners. A bookmark must not, or it could bring a deleted topic back.
        let unacked_max = api.inspect(heirs.first, true).await?.unacked_max;
        api.change_if(added, &Verb::LimitUnacked(unacked_max), || heirs.is_wanted()).await?;
        heirs.disinherit().await?;
        for _ in 0..COPIES_MAX {
            if !heirs.inherit().await? {
                break;
            }
        }
        api.after_deletion(topic, || topics::grow(&api.store, path, partitions, Some(growth.id))).await?;
        if !added.is_empty() {
            api.change_if(&members[..1], &Verb::NoteGrowth(growth.from..partitions), || heirs.is_wanted())
                .await?;
        }
        heirs.inherit().await?;
        heirs.is_wanted().await?;
        Ok(growths::finish(&api.store, path, growth.id, partitions).await?)
    };
    match outcome.await {
        // Another growth has overtaken this one, and done its work.
        Err(Failure { status: StatusCode::CONFLICT, .. })
            if growths::find(&api.store, path).await?.is_none()
                && api.partitions(topic).await?.len() == partitions as usize =>
        {
            DONE
        }
        outcome => outcome.and(DONE),
    }
}

/// The new partitions, and what they have been given.
struct Heirs<'a> {
    api: &'a Api,
    topic: &'a TopicName,
    growth: Growth,
    first: &'a TopicName,
    added: &'a [TopicName],
    copied: BTreeSet<SmolStr>,
}

impl Heirs<'_> {
    /// Takes back what an earlier attempt has copied to those that are not listed, since no deletion has reached them.
    /// One with messages is spared: it is a partition that a restore has forgotten.
    async fn disinherit(&self) -> Result<(), Failure> {
        let listed = self.api.partitions(self.topic).await?.len().saturating_sub(self.growth.from as usize);
        let unlisted = self.added.get(listed..).unwrap_or_default();
        let copies = for_each(unlisted, |heir| async move {
            let report = self.api.inspect(heir, true).await?;
            let copies =
                report.subscriptions.into_iter().filter(|each| each.durable && report.ledgers.is_empty());
            Ok(copies.map(|each| each.name).collect::<Vec<_>>())
        });
        let mut holders = BTreeMap::<SmolStr, Vec<TopicName>>::new();
        for (heir, names) in unlisted.iter().zip(copies.await?) {
            for name in names {
                holders.entry(name).or_default().push(heir.clone());
            }
        }
        for (name, heirs) in holders {
            self.remove(name, &heirs).await?;
        }
        Ok(())
    }

    /// Spares a subscription that has consumers.
    async fn remove(&self, name: SmolStr, heirs: &[TopicName]) -> Result<(), Failure> {
        match self.api.change_if(heirs, &Verb::Unsubscribe { name, force: false }, || self.is_wanted()).await
        {
            Err(Failure { status: StatusCode::PRECONDITION_FAILED, .. }) | Ok(_) => Ok(()),
            Err(failure) => Err(failure),
        }
    }

    /// Copies what they lack. Returns whether there was any subscription among that.
    async fn inherit(&mut self) -> Result<bool, Failure> {
        let TopicReport { mut subscriptions, unacked_max, .. } = self.api.inspect(self.first, true).await?;
        if unacked_max.is_some() {
            self.api.change_if(self.added, &Verb::LimitUnacked(unacked_max), || self.is_wanted()).await?;
        }
        subscriptions.retain(|each| each.durable);
        let names: BTreeSet<_> = subscriptions.iter().map(|each| each.name.clone()).collect();
        for name in self.copied.difference(&names) {
            // It was deleted while it was being copied.
            self.remove(name.clone(), self.added).await?;
        }
        if let Some(heir) = self.added.first().filter(|_| !self.copied.is_empty()) {
            // One that was copied may have been deleted since, and made anew on the old partitions alone.
            let kept = self.api.inspect(heir, true).await?.subscriptions;
            self.copied = &self.copied & &kept.into_iter().map(|each| each.name).collect();
        }
        subscriptions.retain(|each| !self.copied.contains(&each.name));
        let has_news = !subscriptions.is_empty();
        for each in subscriptions {
            let verb =
                Verb::Subscribe { name: each.name, start: MessageId::EARLIEST, properties: each.properties };
            self.api.change_if(self.added, &verb, || self.is_wanted()).await?;
        }
        self.copied = names;
        Ok(has_news)
    }

    async fn is_wanted(&self) -> Result<bool, Failure> {
        let path = &*self.topic.path();
        let must_wait = deletions::is_under_way(&self.api.store, path).await?;
        if growths::find(&self.api.store, path).await?.is_none_or(|found| found.value.id != self.growth.id) {
            let reason = format!("another request has deleted or grown {} meanwhile", self.topic);
            return Err(Failure::conflict(reason));
        }
        Ok(!must_wait)
    }
}
