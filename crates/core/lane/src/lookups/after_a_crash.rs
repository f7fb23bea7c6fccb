//! Holding back the lookup of a consumer that [could skip messages](topics::Topics::hold_of_lookup) if it reconnected at once.
//!
//! Only a shard's owner knows which those are, and only once it has loaded the shard. So for [`SORTING_MAX`] after a
//! change of owner, other lanes send every lookup of such a client on to the owner.
//!
//! To a consumer that came through a door, the crash of that door's broker is the same, although its topic keeps its owner.

use ledger::ShardId;
use records::TopicName;
use topics::stored::Host;
use topics::{LookupHold, SORTING_MAX};

use crate::cluster::Cluster;
use crate::failover::Reason;
use crate::shards::Shards;

/// What becomes of a lookup from a host whose client sorts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caution {
    /// It is answered like any other.
    None,
    /// It is not answered yet.
    Hold,
    /// The client must ask the owner itself.
    AskOwner,
    /// Only other hosts are held. But a load balancer may have hidden this one's, so it must have come directly.
    AskDirectly,
}

pub fn caution(topic: &TopicName, host: Host, shard: ShardId, shards: &Shards, cluster: &Cluster) -> Caution {
    if !shards.shared.policies.has_skip_protection(topic) {
        return Caution::None;
    }
    let now = cluster.env.now.time;
    let Some(owned) = shards.table.get(shard) else {
        let is_new =
            cluster.directory.shard(shard).is_some_and(|known| now < known.epoch_since + SORTING_MAX);
        return if is_new { Caution::AskOwner } else { Caution::None };
    };
    // Before a planned move, the last owner has waited for its consumers.
    let was_crash = matches!(owned.reason, Reason::OwnerFailed | Reason::OwnerGone | Reason::Unfinished);
    let is_after_crash = was_crash && now < owned.claimed_at + SORTING_MAX;
    let topics = owned.open().map(|open| &open.topics).filter(|topics| topics.is_ready());
    match topics.map(|topics| topics.hold_of_lookup(topic, host, is_after_crash, now)) {
        // Until the shard is loaded, any host may be at risk.
        None if is_after_crash => Caution::Hold,
        Some(LookupHold::Hold) => Caution::Hold,
        Some(LookupHold::OtherHosts) => Caution::AskDirectly,
        Some(LookupHold::None) | None => Caution::None,
    }
}
