//! A lane's busiest topics and producers, and its subscriptions that are furthest behind.
//!
//! Housekeeping visits every topic anyway, and offers each one here. So whoever asks reads three short
//! lists, and no question ever makes a lane walk its topics.

use ledger::ShardId;
use records::TopicName;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::api::Rate;
use crate::api::admin::Traffic;

/// Each list is sorted, with the first place first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename = "Leaders")]
pub struct TopTen {
    /// The topics with the most messages in and out.
    pub busiest: Vec<BusyTopic>,
    /// The subscriptions with the most unacked messages.
    pub behind: Vec<Laggard>,
    /// The producers that send the most messages.
    pub hottest: Vec<HotProducer>,
}

/// A producer that sends much.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotProducer {
    /// Its shard.
    pub shard: ShardId,
    /// Its topic, or its partition.
    pub topic: TopicName,
    /// The name that it chose or was given.
    pub name: SmolStr,
    /// Its library's name and version.
    pub client: SmolStr,
    /// What it has had stored.
    pub rate: Rate,
}

/// A topic with much traffic.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BusyTopic {
    /// Its shard.
    pub shard: ShardId,
    /// The topic's name.
    pub topic: TopicName,
    /// Its traffic in each second.
    pub rates: Traffic<f32>,
}

/// A subscription that is far behind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Laggard {
    /// Its shard.
    pub shard: ShardId,
    /// The topic's name.
    pub topic: TopicName,
    /// The subscription's name.
    pub subscription: SmolStr,
    /// In messages.
    pub backlog: u64,
    /// For how long the oldest has waited.
    pub millis: u64,
    /// How many are attached.
    pub consumers: usize,
}

impl TopTen {
    const PLACES: usize = 10;

    /// The top ten of two lanes together.
    pub fn merged(mut self, other: &Self) -> Self {
        for busy in &other.busiest {
            self.offer_busy(busy.rates, || busy.clone());
        }
        for laggard in &other.behind {
            self.offer_laggard(laggard.backlog, || laggard.clone());
        }
        for producer in &other.hottest {
            self.offer_hot(producer.rate, || producer.clone());
        }
        self
    }

    /// Before the shard offers its topics afresh, and when it is lost.
    pub(crate) fn withdraw(&mut self, shard: ShardId) {
        self.busiest.retain(|busy| busy.shard != shard);
        self.behind.retain(|laggard| laggard.shard != shard);
        self.hottest.retain(|producer| producer.shard != shard);
    }

    pub(crate) fn offer_busy(&mut self, rates: Traffic<f32>, entrant: impl FnOnce() -> BusyTopic) {
        let messages = |rates: Traffic<f32>| rates.messages_in + rates.messages_out;
        place(&mut self.busiest, |rival| messages(rival.rates) >= messages(rates), entrant);
    }

    pub(crate) fn offer_hot(&mut self, rate: Rate, entrant: impl FnOnce() -> HotProducer) {
        place(&mut self.hottest, |rival| rival.rate.messages >= rate.messages, entrant);
    }

    pub(crate) fn offer_laggard(&mut self, backlog: u64, entrant: impl FnOnce() -> Laggard) {
        place(&mut self.behind, |rival| rival.backlog >= backlog, entrant);
    }
}

fn place<T>(list: &mut Vec<T>, stays_ahead: impl Fn(&T) -> bool, entrant: impl FnOnce() -> T) {
    if !list.get(TopTen::PLACES - 1).is_some_and(&stays_ahead) {
        list.truncate(TopTen::PLACES - 1);
        list.insert(list.partition_point(stays_ahead), entrant());
    }
}
