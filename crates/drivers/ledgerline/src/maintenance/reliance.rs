//! What the cluster would lack without one storage node, judged by what the other nodes read from their disks.
//!
//! Records say only who should have an entry. A node that does not answer may have it or not, so it counts
//! for nothing, and is named so that an operator can bring it back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use ledger::reconcile::Gap;
use ledger::{
    ClosedGeneration, Holder, Key, NodeName, OpenGeneration, Replication, SeatSet, ShardId, StorageState,
};
use metadata::{Client, seats};

use super::copies::{self, Held, Nodes, Scrubbed};

/// How one generation relies on the node.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Reliance {
    pub is_open: bool,
    /// The node's entries that no other node showed.
    pub nowhere_else: Vec<Gap>,
    /// How many of its entries exactly one other node showed.
    pub down_to_one: u64,
    /// The generation is open, and acknowledged entries may be only on this node and on others out of sight.
    pub may_hide_entries: bool,
    /// The other nodes that should have a part, and that showed none.
    pub unseen: BTreeSet<NodeName>,
    /// The other seats of an open generation that have restarted since it opened, perhaps on an old disk.
    pub restarted: BTreeSet<NodeName>,
}

impl Reliance {
    /// Whether the node's disk may hold the only copy of something.
    pub fn is_at_risk(&self) -> bool {
        self.may_hide_entries || !self.nowhere_else.is_empty()
    }
}

/// Looks at every generation that names the node.
pub async fn survey(etcd: &Client, node: &str) -> Result<BTreeMap<Key, Reliance>> {
    let mut others = copies::running(etcd).await?;
    others.retain(|name, other| name != node && other.state != StorageState::Lost);
    let mut found = BTreeMap::new();
    let examine = |etcd, others, shard| survey_shard(etcd, others, shard, node.into());
    copies::for_each_shard(etcd, others, examine, |shard| found.extend(shard)).await?;
    Ok(found)
}

/// The open generation goes first. If it closes meanwhile, its record then replaces what could only be guessed.
async fn survey_shard(
    etcd: Client,
    others: Arc<Nodes>,
    shard: ShardId,
    node: NodeName,
) -> Result<BTreeMap<Key, Reliance>> {
    let replication = etcd.settings().replication;
    let mut found = BTreeMap::new();
    let is_seated = |open: &OpenGeneration| open.seats.iter().flatten().any(|seat| seat.node == node);
    if let Some(open) = seats::open_generation(&etcd, shard).await?.filter(is_seated) {
        let names = open.seats.iter().flatten().map(|seat| &seat.node).collect();
        let held = copies::scrub(open.key(shard), names, &others).await;
        let unseen = copies::unseen_seats(shard, &open, &held, &others).await;
        found.insert(open.key(shard), of_open(&open, &node, &held, unseen, &others, replication));
    }
    let names_it = |closed: &ClosedGeneration| closed.named().any(|named| named.node == node);
    for Scrubbed { key, record, held } in copies::scrub_shard(etcd, others, shard, names_it).await? {
        found.insert(key, of_closed(&record.value, &node, &held, replication));
    }
    Ok(found)
}

fn of_closed(closed: &ClosedGeneration, node: &str, held: &Held, replication: Replication) -> Reliance {
    let everything: SeatSet = (0..closed.seats.len()).collect();
    let is_it = |holder: &&Holder| holder.node == node;
    let share = if closed.extra_holders.iter().any(|extra| is_it(&extra)) {
        everything
    } else {
        closed.named().filter(is_it).map(|holder| closed.share_of(holder)).fold(SeatSet::EMPTY, SeatSet::or)
    };
    let striping = replication.for_seats(closed.seats.len());
    let mut reliance = Reliance::default();
    for (gap, copies) in copies::count(closed, replication, held.values().map(|held| (everything, held))) {
        match copies {
            _ if striping.write_set(gap.ledger, gap.entries.start).and(share).is_empty() => {}
            0 => reliance.nowhere_else.push(gap),
            1 => reliance.down_to_one += gap.entries.end - gap.entries.start,
            _ => {}
        }
    }
    let others = closed.named().map(|named| &named.node).filter(|&name| name != node);
    reliance.unseen = others.filter(|&name| !held.contains_key(name)).cloned().collect();
    reliance
}

/// Nobody knows where an open generation ends, so it is not enough that the entries in sight have no holes.
fn of_open(
    open: &OpenGeneration,
    node: &str,
    held: &Held,
    unseen: SeatSet,
    others: &Nodes,
    replication: Replication,
) -> Reliance {
    let so_far = copies::as_if_closed(open, held);
    let mut reliance = so_far.map(|closed| of_closed(&closed, node, held, replication)).unwrap_or_default();
    reliance.is_open = true;
    let blind_spots = copies::blind_spots(open, replication, unseen);
    for (at, seat) in open.seats.iter().enumerate() {
        let Some(seat) = seat else { continue };
        if seat.node == node {
            reliance.may_hide_entries |= blind_spots.iter().any(|seats| seats.contains(at));
        } else if unseen.contains(at) {
            reliance.unseen.insert(seat.node.clone());
        } else if others[&seat.node].incarnation != seat.incarnation {
            reliance.restarted.insert(seat.node.clone());
        }
    }
    reliance
}
