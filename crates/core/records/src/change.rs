//! What a broker hears from its watch on the metadata store.

use ledger::meta::{BusyTopics, Move};
use ledger::roll_call::RollCall;
use ledger::{BrokerRecord, NodeName, Revision, ShardId, ShardRecord, StorageRecord, Versioned};
use smol_str::SmolStr;

use crate::{LimitKinds, Policies, Retention, TopicPath};

/// A record that a watch has seen, in the store's order. After a broken watch, records come again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// A shard's record, which names its owner.
    Shard(ShardId, Versioned<ShardRecord>),
    /// A broker's record, or `None` once it has left or its lease has ended.
    Broker(NodeName, Option<BrokerRecord>),
    /// A storage node's record, or `None` if it was deleted.
    Storage(NodeName, Option<StorageRecord>),
    /// The `host:port` of a node's HTTP port, or `None` once the node has been retired. It outlasts the node's death.
    Roster(crate::Role, NodeName, Option<SmolStr>),
    /// A roll call has begun, changed or ended.
    RollCall(RollCall),
    /// The cluster has reached this level.
    Level(ledger::Level),
    /// The balancer's whole plan.
    Moves(Vec<Move>),
    /// Keyed by `tenant/namespace`, or by the path of a topic that has limits of its own.
    Retention(SmolStr, Option<Versioned<Retention>>),
    /// Of a retention that has been written since a restore, the limits that nobody has set since.
    Unconfirmed(SmolStr, Option<LimitKinds>),
    /// The store has been restored, so the retentions of this revision or an older one drop nothing.
    Restored(Revision),
    /// This is the revision at which a limit was last written.
    LimitsChanged(Revision),
    /// A namespace's policies, or `None` if the namespace was deleted.
    Policies(SmolStr, Option<Policies>),
    /// A partitioned topic's number of partitions.
    Partitions(TopicPath, Option<u32>),
    /// The number that a growth under way may give it at any moment.
    Growing(TopicPath, Option<u32>),
    /// The busiest topics of one lane, which is named by its broker and its number.
    BusyTopics(SmolStr, Vec<BusyTopics>),
    /// The cluster has been restored from a bucket, so undecided transactions with lower numbers may lack some sends.
    AbortedBelow(u64),
    /// Whether the watch is following the store. While it is not, every record may be stale.
    Following(bool),
}
