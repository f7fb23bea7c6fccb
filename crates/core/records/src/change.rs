//! What a broker hears from its watch on the metadata store.

use ledger::meta::Move;
use ledger::roll_call::RollCall;
use ledger::{BrokerRecord, NodeName, ShardId, ShardRecord, StorageRecord, Versioned};
use smol_str::SmolStr;

use crate::{Policies, Retention, TopicPath};

/// A record that a watch has seen, in the store's order. After a broken watch, records come again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// A shard's record, which names its owner.
    Shard(ShardId, Versioned<ShardRecord>),
    /// A broker's record, or `None` once it has left or its lease has ended.
    Broker(NodeName, Option<BrokerRecord>),
    /// A storage node's record, or `None` if it was deleted.
    Storage(NodeName, Option<StorageRecord>),
    /// A roll call has begun, changed or ended.
    RollCall(RollCall),
    /// The balancer's whole plan.
    Moves(Vec<Move>),
    /// Keyed by `tenant/namespace`, or by the path of a topic that has limits of its own.
    Retention(SmolStr, Option<Retention>),
    /// A namespace's policies, or `None` if the namespace was deleted.
    Policies(SmolStr, Option<Policies>),
    /// A partitioned topic's number of partitions.
    Partitions(TopicPath, Option<u32>),
    /// Whether the watch is following the store. While it is not, every record may be stale.
    Following(bool),
}
