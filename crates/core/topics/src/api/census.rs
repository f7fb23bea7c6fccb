//! What a shard's topics amount to, by namespace and by the names of their subscriptions.
//!
//! A service subscribes to many topics under one name, so the question whether it is behind is one about that name.
//! Clients choose the names, so a census keeps only so many, and sums the rest under [`OTHER`]. Nothing is left out.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use records::TopicName;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::admin::Traffic;
use super::backlog::Weight;
use super::flow::Rate;

/// Stands for the names that have no row of their own. No namespace can have it.
pub const OTHER: &str = "(other)";
/// Of the names that as many topics have, those that lag by this much keep their rows first.
const LAGGING_MILLIS: u64 = 60_000;

/// How far one durable subscription is behind, or several together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lag {
    /// How many are summed here.
    pub subscriptions: u64,
    /// How many of those have a backlog.
    pub behind: u64,
    /// Those that are attached.
    pub consumers: u64,
    /// What is unacked.
    pub backlog: Weight,
    /// About how many of its entries wait for their time.
    pub delayed: u64,
    /// How many of its entries are with consumers.
    pub lent: u64,
    /// For how long the oldest message has waited.
    pub millis: u64,
    /// The topic of that message.
    pub worst: Option<TopicName>,
    /// What is sent to the consumers.
    pub delivered: Rate,
    /// The messages that the time to live has ever dropped.
    pub expired: u64,
}

/// What one topic holds and carries, or several together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// How many are summed here.
    pub topics: u64,
    /// Those that are attached.
    pub producers: u64,
    /// Likewise, with the readers.
    pub consumers: u64,
    /// In each second.
    pub rates: Traffic<f32>,
    /// The size of one copy of the entries.
    pub stored_bytes: u64,
    /// The largest backlog of each topic.
    pub backlog_bytes: u64,
}

/// One topic, or several together, and their subscriptions by name.
#[derive(Clone, Debug, Default)]
pub struct Figures {
    /// Of the topics.
    pub load: Load,
    /// Of their subscriptions.
    pub lags: BTreeMap<SmolStr, Lag>,
}

/// One topic by itself.
#[derive(Clone, Debug)]
pub struct TopicFigures {
    /// Its full name.
    pub name: TopicName,
    /// Since it came to its present owner.
    pub totals: Traffic,
    /// The rest.
    pub figures: Figures,
}

/// The topics of a namespace that one shard has, or one broker.
#[derive(Clone, Debug, Default)]
pub struct NamespaceFigures {
    /// Of them all.
    pub sum: Figures,
    /// Either every one of them, or none if they are too many.
    pub topics: Vec<TopicFigures>,
}

/// The most rows that a census keeps of each kind.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// The namespaces with the fewest topics are summed first.
    pub namespaces: usize,
    /// Subscriptions' names in a namespace. Those that the fewest topics have are summed first.
    pub services: usize,
    /// Topics, and their subscriptions. The namespaces with the most lose theirs first.
    pub topics_and_subscriptions: usize,
}

impl Bounds {
    /// For the sum of all that a broker serves.
    pub const OF_BROKER: Self = Self { namespaces: 200, services: 500, topics_and_subscriptions: 1_000 };
}

/// By namespace.
#[derive(Clone, Debug, Default)]
pub struct Census(pub BTreeMap<SmolStr, NamespaceFigures>);

impl Lag {
    /// Adds other subscriptions.
    pub fn add(&mut self, other: &Self) {
        self.subscriptions += other.subscriptions;
        self.behind += other.behind;
        self.consumers += other.consumers;
        self.backlog += other.backlog;
        self.delayed += other.delayed;
        self.lent += other.lent;
        self.delivered += other.delivered;
        self.expired = self.expired.saturating_add(other.expired);
        if other.millis > self.millis || self.worst.is_none() {
            (self.millis, self.worst) = (other.millis, other.worst.clone());
        }
    }
}

impl Load {
    pub(crate) fn add(&mut self, other: &Self) {
        self.topics += other.topics;
        self.producers += other.producers;
        self.consumers += other.consumers;
        self.rates.messages_in += other.rates.messages_in;
        self.rates.bytes_in += other.rates.bytes_in;
        self.rates.messages_out += other.rates.messages_out;
        self.rates.bytes_out += other.rates.bytes_out;
        self.stored_bytes = self.stored_bytes.saturating_add(other.stored_bytes);
        self.backlog_bytes = self.backlog_bytes.saturating_add(other.backlog_bytes);
    }
}

impl Figures {
    /// Of all its subscriptions together.
    pub fn lag(&self) -> Lag {
        let mut sum = Lag::default();
        self.lags.values().for_each(|lag| sum.add(lag));
        sum
    }

    pub(crate) fn add_lag(&mut self, name: &SmolStr, lag: &Lag) {
        match self.lags.get_mut(name) {
            Some(sum) => sum.add(lag),
            None => drop(self.lags.insert(name.clone(), lag.clone())),
        }
    }
}

impl NamespaceFigures {
    /// Whether it has each of its topics by itself.
    pub fn lists_topics(&self) -> bool {
        self.topics.len() as u64 == self.sum.load.topics
    }

    fn rows(&self) -> usize {
        self.topics.iter().map(|topic| 1 + topic.figures.lags.len()).sum()
    }
}

impl Census {
    /// The sum of several shards'.
    pub fn of_all<'a>(shards: impl Iterator<Item = &'a Self> + Clone, bounds: Bounds) -> Self {
        let mut census = Self::default();
        let parts = || shards.clone().flat_map(|shard| &shard.0);
        let mut rows = BTreeMap::<&SmolStr, usize>::new();
        for (name, part) in parts() {
            let sum = &mut census.namespace(name).sum;
            sum.load.add(&part.sum.load);
            part.sum.lags.iter().for_each(|(name, lag)| sum.add_lag(name, lag));
            let rows = rows.entry(name).or_default();
            *rows = rows.saturating_add(if part.lists_topics() { part.rows() } else { usize::MAX });
        }
        // Only what will be kept is copied.
        let listed = fewest(rows, bounds.topics_and_subscriptions);
        for (name, part) in parts().filter(|(name, _)| listed.binary_search(name).is_ok()) {
            census.namespace(name).topics.extend_from_slice(&part.topics);
        }
        census.bound(bounds);
        census
    }

    /// Each subscription name of each namespace.
    pub fn services(&self) -> impl Iterator<Item = (&SmolStr, &SmolStr, &Lag)> {
        self.0.iter().flat_map(|(namespace, figures)| {
            figures.sum.lags.iter().map(move |(name, lag)| (namespace, name, lag))
        })
    }

    pub(crate) fn namespace(&mut self, name: &str) -> &mut NamespaceFigures {
        if !self.0.contains_key(name) {
            self.0.insert(name.into(), NamespaceFigures::default());
        }
        self.0.get_mut(name).expect("it has just been added")
    }

    /// Ties go by name, and not by any figure that varies, or a monitor would collect a new series at each look.
    pub(crate) fn bound(&mut self, bounds: Bounds) {
        let ranks = self.0.iter().map(|(name, it)| (Reverse(it.sum.load.topics), name.clone()));
        for (_, name) in beyond(ranks.collect(), bounds.namespaces) {
            let figures = self.0.remove(&name).unwrap_or_default();
            let other = &mut self.namespace(OTHER).sum;
            other.load.add(&figures.sum.load);
            other.add_lag(&OTHER.into(), &figures.sum.lag());
        }
        let ranks = self.services().filter(|(_, name, _)| *name != OTHER).map(|(namespace, name, lag)| {
            (Reverse((lag.subscriptions, lag.millis >= LAGGING_MILLIS)), namespace.clone(), name.clone())
        });
        for (_, namespace, name) in beyond(ranks.collect(), bounds.services) {
            let sum = &mut self.namespace(&namespace).sum;
            let lag = sum.lags.remove(&name).unwrap_or_default();
            sum.add_lag(&OTHER.into(), &lag);
        }
        let rows =
            self.0.iter().filter(|(_, it)| it.lists_topics()).map(|(name, it)| (name.clone(), it.rows()));
        let listed = fewest(rows, bounds.topics_and_subscriptions);
        for (_, figures) in self.0.iter_mut().filter(|(name, _)| listed.binary_search(name).is_err()) {
            figures.topics = Vec::new();
        }
    }
}

/// All but the `kept` lowest.
fn beyond<T: Ord>(mut ranks: Vec<T>, kept: usize) -> Vec<T> {
    if ranks.len() > kept {
        ranks.select_nth_unstable(kept);
    }
    ranks.split_off(kept.min(ranks.len()))
}

/// The names with the fewest rows, for as long as those add up to no more than `most`. They are sorted.
fn fewest<T: Ord>(rows: impl IntoIterator<Item = (T, usize)>, mut most: usize) -> Vec<T> {
    let mut by_rows: Vec<_> = rows.into_iter().map(|(name, rows)| (rows, name)).collect();
    by_rows.sort_unstable();
    let fitting = by_rows.into_iter().map_while(|(rows, name)| {
        most = most.checked_sub(rows)?;
        Some(name)
    });
    let mut names: Vec<_> = fitting.collect();
    names.sort_unstable();
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOUNDS: Bounds = Bounds { namespaces: 3, services: 4, topics_and_subscriptions: 10 };

    /// Each topic is given as its namespace, its one subscription's name, and that one's lag in seconds.
    fn shard(topics: impl IntoIterator<Item = (String, String, u64)>) -> Census {
        let mut census = Census::default();
        for (namespace, name, seconds) in topics {
            let backlog = Weight { entries: 1, messages: 2, bytes: 3 };
            let lag = Lag { subscriptions: 1, backlog, millis: seconds * 1000, ..Lag::default() };
            let topic = TopicName::parse("t").unwrap();
            let lag = Lag { worst: Some(topic.clone()), ..lag };
            let figures =
                Figures { load: Load { topics: 1, ..Load::default() }, lags: [(name.into(), lag)].into() };
            let namespace = census.namespace(&namespace);
            namespace.sum.load.add(&figures.load);
            figures.lags.iter().for_each(|(name, lag)| namespace.sum.add_lag(name, lag));
            namespace.topics.push(TopicFigures { name: topic, totals: Traffic::default(), figures });
        }
        census.bound(BOUNDS);
        census
    }

    #[test]
    fn a_name_that_many_topics_have_keeps_its_row_among_any_number_of_others_and_nothing_is_left_out() {
        let shards: Vec<_> = (0..20)
            .map(|index| {
                let billing = (0..2).map(|_| ("a/fleet".into(), "billing".into(), index));
                let trucks = (0..50).map(|truck| ("a/fleet".into(), format!("truck-{index}-{truck}"), 0));
                let tenants = (0..10).map(|tenant| (format!("b/{index}-{tenant}"), "s".into(), 900));
                shard(billing.chain(trucks).chain(tenants))
            })
            .collect();
        let census = Census::of_all(shards.iter(), BOUNDS);
        let billing = &census.0["a/fleet"].sum.lags["billing"];
        assert_eq!((billing.backlog.messages, billing.millis), (80, 19_000));
        assert_eq!(census.services().map(|(.., lag)| lag.backlog.entries).sum::<u64>(), 20 * 62);
        assert_eq!(census.0[OTHER].sum.lags[OTHER].millis, 900_000);
        assert!(census.0.len() <= 4 && census.services().count() <= 8, "{census:?}");
    }

    #[test]
    fn a_namespace_lists_all_its_topics_or_none() {
        let of =
            |namespace: &'static str, topics| (0..topics).map(move |_| (namespace.into(), "s".into(), 0));
        let shards =
            [shard(of("a/few", 1).chain(of("a/many", 9))), shard(of("a/few", 2).chain(of("a/many", 1)))];
        let census = Census::of_all(shards.iter(), BOUNDS);
        assert_eq!(["a/few", "a/many"].map(|name| census.0[name].topics.len()), [3, 0]);
    }
}
