//! Taking a shard's census, and entering its topics for the lane's top ten, while housekeeping visits them anyway.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::{LedgerId, ShardId, WallTime};
use smallvec::SmallVec;

use crate::api::ClientId;
use crate::api::DropReason;
use crate::api::census::{Bounds, Census, Figures, Lag, Load, TopicFigures};
use crate::deduplication::NameId;
use crate::shard::Shard;
use crate::shared::{Attached, BusyTopic, HotProducer, Laggard, Party, Shared, TopTen};
use crate::subscription::Subscription;
use crate::topic::Topic;

/// So many topics and subscriptions of a cluster can be listed one by one, if they are spread evenly over its shards.
const ROWS_IN_ALL: usize = 4_000;
/// A shard lists this many more, since they never are.
const ROWS_SPARE: usize = 32;
/// A shard keeps this many namespaces apart, and as many names of subscriptions.
const NAMES_MAX: usize = 500;

/// The producers of a topic with up to so many names, or whose names are mostly in use, are found among those.
const NAMES_WALKED_MAX: usize = 16;

/// One look's census.
#[derive(Debug)]
pub struct Count {
    shard: ShardId,
    /// Since the last look.
    elapsed: Duration,
    bounds: Bounds,
    census: Census,
    /// The shard's own, which replaces its last in the lane's only when the look is over.
    top_ten: TopTen,
    /// The topics whose producers have yet to be sampled.
    crowded: BTreeSet<LedgerId>,
}

impl Count {
    pub fn begin(shard: ShardId, elapsed: Duration, shared: &Shared) -> Self {
        let rows = ROWS_SPARE + ROWS_IN_ALL / shared.shards as usize;
        let bounds = Bounds { namespaces: NAMES_MAX, services: NAMES_MAX, topics_and_subscriptions: rows };
        Self {
            shard,
            elapsed,
            bounds,
            census: Census::default(),
            top_ten: TopTen::default(),
            crowded: BTreeSet::new(),
        }
    }

    /// Samples a live topic's rates, and counts it.
    pub fn visit(&mut self, topic: &mut Topic, now: WallTime, shared: &Shared) {
        if topic.producers.names.len() > NAMES_WALKED_MAX.max(2 * topic.producers.count()) {
            self.crowded.insert(topic.ledger);
        } else if topic.producers.count() > 0 {
            let attached: SmallVec<[_; 4]> = topic.producers.names.attached_ids().collect();
            attached.into_iter().for_each(|(name, client)| self.sample(topic, name, client, shared));
        }
        let (shard, name) = (self.shard, &topic.name);
        topic.meter.sample(self.elapsed);
        let rates = topic.meter.rates;
        self.top_ten.offer_busy(rates, || BusyTopic { shard, topic: name.clone(), rates });
        topic.subscriptions.iter_mut().for_each(|subscription| subscription.delivered.sample(self.elapsed));

        let namespace = self.census.namespace(topic.name.namespace());
        let is_listed =
            namespace.lists_topics() && namespace.topics.len() < self.bounds.topics_and_subscriptions;
        let load = Load {
            topics: 1,
            producers: topic.producers.count() as u64,
            rates,
            stored_bytes: topic.entries.chain.bytes_from(0),
            ..Load::default()
        };
        let mut own = Figures { load, ..Figures::default() };
        for subscription in topic.subscriptions.iter() {
            let lag = lag_of(topic, subscription, now);
            own.load.consumers += lag.consumers;
            if lag.behind > 0 {
                self.top_ten.offer_laggard(lag.backlog.messages, || Laggard {
                    shard,
                    topic: topic.name.clone(),
                    subscription: subscription.name.clone(),
                    backlog: lag.backlog.messages,
                    millis: lag.millis,
                    consumers: subscription.consumers.len(),
                });
            }
            if subscription.durable {
                own.load.backlog_bytes = own.load.backlog_bytes.max(lag.backlog.bytes);
                namespace.sum.add_lag(&subscription.name, &lag);
                own.lags.extend(is_listed.then(|| (subscription.name.clone(), lag)));
            }
        }
        namespace.sum.load.add(&own.load);
        if is_listed {
            namespace.topics.push(TopicFigures {
                name: topic.name.clone(),
                totals: topic.meter.totals,
                figures: own,
            });
        }
    }

    fn sample(&mut self, topic: &mut Topic, name: NameId, client: ClientId, shared: &Shared) {
        let sampled = topic.producers.names.sample_rate(name, self.elapsed);
        if let Some((name, rate)) = sampled.filter(|(_, rate)| rate.messages > 0.0) {
            self.top_ten.offer_hot(rate, || {
                let client = shared.connections.version(client);
                HotProducer { shard: self.shard, topic: topic.name.clone(), name: name.clone(), client, rate }
            });
        }
    }

    /// Some topics' producers are found by the roster, since a topic may have millions of names that none has.
    pub fn finish(mut self, shard: &mut Shard, shared: &mut Shared) {
        if !self.crowded.is_empty() {
            for (address, handle) in shard.roster.producers() {
                if let Attached { ledger, party: Party::Producer(producer), .. } = shared.attachments[handle]
                    && self.crowded.contains(&ledger)
                {
                    self.sample(&mut shard.table[ledger], producer.name, address.client, shared);
                }
            }
        }
        let busy = self.top_ten.busiest.iter().filter(|busy| busy.rates.messages_in > 0.0);
        shard.busiest = busy.map(|busy| busy.topic.clone()).collect();
        shared.top_ten.withdraw(self.shard);
        shared.top_ten = std::mem::take(&mut shared.top_ten).merged(&self.top_ten);
        self.census.bound(self.bounds);
        shared.censuses.replace(self.shard, self.census);
    }
}

fn lag_of(topic: &Topic, subscription: &Subscription, now: WallTime) -> Lag {
    let mut lag = Lag {
        subscriptions: 1,
        consumers: subscription.consumers.len() as u64,
        delivered: subscription.delivered.rate,
        expired: subscription.drops()[DropReason::Expired],
        ..Lag::default()
    };
    if subscription.cursor.floor() < topic.sizes.end() {
        let since = subscription.dispatcher.waiting_since(&subscription.cursor, &topic.entries.timeline);
        lag.behind = 1;
        lag.backlog = topic.sizes.backlog(&subscription.cursor);
        lag.delayed = subscription.dispatcher.delayed().min(lag.backlog.entries);
        lag.lent = subscription.consumers.iter().map(|consumer| subscription.unacked_by(consumer)).sum();
        lag.millis = since.map_or(0, |since| now.0.saturating_sub(since.0));
        lag.worst = Some(topic.name.clone());
    }
    lag
}
