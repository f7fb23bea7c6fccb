//! Translating a watch's events into the changes that a broker or a storage node acts on.

use std::collections::BTreeMap;

use ledger::reconcile::News;
use ledger::{Level, Versioned};
use records::{Change, Retention};

use crate::kv::Item;
use crate::{Error, checksum, key, level, roster, starts};

/// One write to the store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Put(Item),
    Deleted(String),
}

impl Event {
    pub fn key(&self) -> &str {
        match self {
            Self::Put(Item { key, .. }) | Self::Deleted(key) => key,
        }
    }

    fn item(&self) -> Option<&Item> {
        match self {
            Self::Put(item) => Some(item),
            Self::Deleted(_) => None,
        }
    }

    fn level(&self) -> Result<Option<Level>, Error> {
        self.item().map(|item| level::known(item.decode()?)).transpose()
    }

    /// `None` for a key that does not concern this storage node.
    pub fn news(&self, node: &str) -> Result<Option<News>, Error> {
        let item = self.item();
        Ok(if let Some(name) = self.key().strip_prefix(key::STORAGE) {
            item.map(Item::decode).transpose()?.map(|record| News::Node(name.into(), record))
        } else if let Some(name) = self.key().strip_prefix(key::PRESENCE) {
            Some(News::Presence(name.into(), item.map(Item::decode).transpose()?))
        } else if self.key() == key::ROLL_CALL {
            item.map(Item::decode).transpose()?.map(News::RollCall)
        } else if self.key() == key::LEVEL {
            self.level()?.map(News::Level)
        } else {
            key::parse_seat(node, self.key()).map(|key| News::Generation(key, item.map(|item| item.revision)))
        })
    }

    /// `None` for a key that does not concern a broker.
    pub fn change(&self) -> Result<Option<Change>, Error> {
        let item = self.item();
        let under = |prefix| self.key().strip_prefix(prefix);
        Ok(if under(key::SHARDS).is_some() && item.is_some_and(Item::is_damaged) {
            // Only this shard waits, since its claim will fail.
            None
        } else if let Some(shard) = key::parse_shard(self.key()) {
            item.map(Item::versioned).transpose()?.map(|record| Change::Shard(shard, record))
        } else if let Some(name) = under(key::BROKERS) {
            Some(Change::Broker(name.into(), item.map(Item::decode).transpose()?))
        } else if let Some(name) = under(key::STORAGE) {
            Some(Change::Storage(name.into(), item.map(Item::decode).transpose()?))
        } else if let Some(namespace) = under(key::RETENTION) {
            Some(Change::Retention(namespace.into(), item.map(Item::versioned).transpose()?))
        } else if let Some(scope) = under(key::UNCONFIRMED) {
            Some(Change::Unconfirmed(scope.into(), item.map(Item::decode).transpose()?))
        } else if self.key() == key::RESTORED {
            Some(Change::Restored(starts::restored_at(item.map(Item::versioned).transpose()?)))
        } else if self.key() == key::LIMITS_CHANGED {
            item.map(|item| Change::LimitsChanged(item.revision))
        } else if let Some(namespace) = under(key::NAMESPACES) {
            Some(Change::Policies(namespace.into(), item.map(Item::decode).transpose()?))
        } else if let Some(topic) = under(key::PARTITIONED) {
            Some(Change::Partitions(topic.into(), item.map(Item::decode).transpose()?))
        } else if let Some(topic) = under(key::GROWING) {
            Some(Change::Growing(topic.into(), item.map(Item::decode).transpose()?))
        } else if self.key() == key::ROLL_CALL {
            item.map(Item::decode).transpose()?.map(Change::RollCall)
        } else if self.key() == key::LEVEL {
            self.level()?.map(Change::Level)
        } else if self.key() == key::FLOOR {
            item.map(level::check_floor).transpose()?;
            None
        } else if let Some(lane) = under(key::BUSY) {
            Some(Change::BusyTopics(lane.into(), item.map(Item::decode).transpose()?.unwrap_or_default()))
        } else if self.key() == key::ABORTED_BELOW {
            item.map(Item::decode).transpose()?.map(Change::AbortedBelow)
        } else if self.key() == key::MOVES {
            Some(Change::Moves(item.map(Item::decode).transpose()?.unwrap_or_default()))
        } else {
            roster::change(self.key(), item)
        })
    }
}

/// It fails if a record is damaged that no broker can do without.
pub fn changes<'a>(events: impl IntoIterator<Item = &'a Event>) -> Result<Vec<Change>, Error> {
    let events: Vec<_> = events.into_iter().collect();
    let mut changes: Vec<_> =
        events.iter().filter_map(|it| it.change().transpose()).collect::<Result<_, _>>()?;
    changes.extend(lift_damaged_limits(&events));
    Ok(changes)
}

/// A retention comes together with its checksum, in one write or one snapshot. If it is damaged or missing, it is replaced
/// by one without limits: a topic that had none at all would be given its namespace's.
fn lift_damaged_limits(events: &[&Event]) -> Vec<Change> {
    let limits = events.iter().filter(|event| event.key().starts_with(key::RETENTION.trim_end_matches('/')));
    let latest: BTreeMap<_, _> = limits.map(|event| (event.key(), event.item())).collect();
    let lift = |item: &Item| {
        let scope =
            item.key.strip_prefix(key::RETENTION_CHECKSUMS).or(item.key.strip_prefix(key::RETENTION))?;
        let own = key::retention(scope);
        let [record, sum] =
            [&own, &key::checksum(&own)].map(|key| latest.get(key.as_str()).copied().flatten());
        record.zip(sum).is_none_or(|(record, sum)| checksum::is_damaged(record, sum)).then_some(())?;
        tracing::error!("etcd's record of the limits of {scope} is damaged, so none holds; set them again");
        let value = Retention::ALL_LIFTED;
        Some(Change::Retention(scope.into(), Some(Versioned { revision: item.revision, value })))
    };
    latest.values().flatten().copied().filter_map(lift).collect()
}

pub fn news<'a>(node: &str, events: impl IntoIterator<Item = &'a Event>) -> Result<Vec<News>, Error> {
    events.into_iter().filter_map(|event| event.news(node).transpose()).collect()
}
