//! Translating a watch's events into the changes that a broker or a storage node acts on.

use ledger::reconcile::News;
use records::Change;

use crate::kv::Item;
use crate::{Fatal, key, starts};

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

    /// `None` for a key that does not concern this storage node.
    pub fn news(&self, node: &str) -> Result<Option<News>, Fatal> {
        let item = self.item();
        Ok(if let Some(name) = self.key().strip_prefix(key::STORAGE) {
            item.map(Item::decode).transpose()?.map(|record| News::Node(name.into(), record))
        } else if let Some(name) = self.key().strip_prefix(key::PRESENCE) {
            Some(News::Presence(name.into(), item.map(Item::decode).transpose()?))
        } else if self.key() == key::ROLL_CALL {
            item.map(Item::decode).transpose()?.map(News::RollCall)
        } else {
            key::parse_seat(node, self.key()).map(|key| News::Generation(key, item.map(|item| item.revision)))
        })
    }

    /// `None` for a key that does not concern a broker.
    pub fn change(&self) -> Result<Option<Change>, Fatal> {
        let item = self.item();
        let under = |prefix| self.key().strip_prefix(prefix);
        Ok(if let Some(shard) = key::parse_shard(self.key()) {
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
        } else if self.key() == key::ROLL_CALL {
            item.map(Item::decode).transpose()?.map(Change::RollCall)
        } else if self.key() == key::MOVES {
            Some(Change::Moves(item.map(Item::decode).transpose()?.unwrap_or_default()))
        } else {
            None
        })
    }
}

pub fn changes<'a>(events: impl IntoIterator<Item = &'a Event>) -> Result<Vec<Change>, Fatal> {
    events.into_iter().filter_map(|event| event.change().transpose()).collect()
}

pub fn news<'a>(node: &str, events: impl IntoIterator<Item = &'a Event>) -> Result<Vec<News>, Fatal> {
    events.into_iter().filter_map(|event| event.news(node).transpose()).collect()
}
