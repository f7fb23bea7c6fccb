//! The cluster's lanes, and when each end of a relay gives the other up.
//!
//! No command gets a stock client off a broker that has gone silent, but a closed connection does. So a door closes
//! its relays to a lane when that lane's last shard has been taken. And a lane closes what a door has relayed to it
//! when that door's broker has lost its last shard, or dead consumers would keep their messages for a minute.
//!
//! Neither judges silence itself. Every broker sees a takeover, and only a takeover gives clients somewhere else to go.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{BrokerRecord, Incarnation, NodeName, ShardId, ShardRecord, Time, Timeouts};
use records::Change;

/// Lanes of one broker that serve nothing now.
#[derive(Debug, PartialEq, Eq)]
pub struct Deserted {
    /// The `host:port` of each.
    pub lanes: Vec<String>,
    /// The broker, if that is true of all its lanes.
    pub broker: Option<Incarnation>,
}

/// Which lanes there are, and which of them own shards.
#[derive(Debug)]
pub struct Lanes {
    brokers: BTreeMap<NodeName, BrokerRecord>,
    /// The owner of each shard that has an open generation. Other shards serve nobody, and may stay with a dead broker.
    owners: BTreeMap<ShardId, Incarnation>,
    /// The same, by owner.
    owned: BTreeSet<(Incarnation, ShardId)>,
    /// When each lane, by its address, lost its last shard.
    deserted: BTreeMap<String, Time>,
    /// For this long afterwards a caller who wants that lane is taken to have a stale lookup, and would hang there.
    /// Then the lane is open again, since a shard that was never used may be its to claim.
    shut_for: Duration,
}

impl Lanes {
    /// No lane is known yet.
    pub fn new(timeouts: Timeouts) -> Self {
        let (brokers, owners, owned, deserted) = Default::default();
        Self { brokers, owners, owned, deserted, shut_for: timeouts.patience() }
    }

    /// Takes what the watch on the metadata store has seen.
    pub fn observe(&mut self, change: &Change, now: Time) -> Option<Deserted> {
        match change {
            Change::Broker(name, record) => self.set_broker(name.clone(), record.clone()),
            Change::Shard(shard, record) => self.set_shard(*shard, &record.value, now),
            _ => None,
        }
    }

    fn set_broker(&mut self, name: NodeName, record: Option<BrokerRecord>) -> Option<Deserted> {
        let running = record.as_ref().map(|record| record.incarnation);
        let earlier = match record {
            Some(record) => self.brokers.insert(name, record),
            None => self.brokers.remove(&name),
        };
        let ended = earlier.filter(|earlier| Some(earlier.incarnation) != running)?;
        let addresses: Vec<_> =
            (0..ended.lanes).map(|lane| ended.address_for(ShardId(lane.into()))).collect();
        self.deserted.retain(|address, _| !addresses.contains(address));
        Some(Deserted { lanes: addresses, broker: Some(ended.incarnation) })
    }

    fn set_shard(&mut self, shard: ShardId, record: &ShardRecord, now: Time) -> Option<Deserted> {
        let earlier = self.owners.remove(&shard);
        if let Some(earlier) = earlier {
            self.owned.remove(&(earlier, shard));
        }
        if record.open.is_some() {
            self.owners.insert(shard, record.owner.incarnation);
            self.owned.insert((record.owner.incarnation, shard));
        }
        if let Some(owner) = self.broker(record.owner.incarnation) {
            self.deserted.remove(&owner.address_for(shard));
        }
        let loser = self.broker(earlier.filter(|&earlier| earlier != record.owner.incarnation)?)?;
        let broker = self.shards_of(loser.incarnation).next().is_none().then_some(loser.incarnation);
        if self.has_shard(loser, shard.lane(loser.lanes)) {
            return None;
        }
        // One that is leaving tells its clients itself, and a reset could overtake that.
        if loser.leaving {
            return None;
        }
        let address = loser.address_for(shard);
        self.deserted.insert(address.clone(), now);
        Some(Deserted { lanes: vec![address], broker })
    }

    /// The members.
    pub fn brokers(&self) -> impl Iterator<Item = &BrokerRecord> {
        self.brokers.values()
    }

    /// Whether one of a broker's lanes owns a shard that serves.
    pub fn has_shard(&self, broker: &BrokerRecord, lane: u16) -> bool {
        self.shards_of(broker.incarnation).any(|shard| shard.lane(broker.lanes) == lane)
    }

    fn shards_of(&self, broker: Incarnation) -> impl Iterator<Item = ShardId> {
        self.owned.range((broker, ShardId(0))..=(broker, ShardId(u32::MAX))).map(|&(_, shard)| shard)
    }

    /// Which of one broker's lanes has this address.
    pub fn of_broker(&self, broker: Incarnation, address: &str) -> Option<u16> {
        lane_at(self.broker(broker)?, address)
    }

    /// Whether the address is that of a member's lane, and one that may be relayed to.
    pub fn is_open(&self, address: &str, now: Time) -> bool {
        self.brokers.values().any(|broker| lane_at(broker, address).is_some())
            && self.deserted.get(address).is_none_or(|&since| now - since >= self.shut_for)
    }

    fn broker(&self, incarnation: Incarnation) -> Option<&BrokerRecord> {
        self.brokers.values().find(|broker| broker.incarnation == incarnation)
    }
}

fn lane_at(broker: &BrokerRecord, address: &str) -> Option<u16> {
    let port: u16 = address.strip_prefix(broker.host.as_str())?.strip_prefix(':')?.parse().ok()?;
    let lane = port.checked_sub(broker.port).filter(|&lane| lane < broker.lanes)?;
    // Another way of writing the port would not be found when the lane is deserted.
    (broker.address_for(ShardId(lane.into())) == address).then_some(lane)
}
