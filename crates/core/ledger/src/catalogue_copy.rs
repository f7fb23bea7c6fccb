//! The storage nodes' copies of the catalogue: every lasting record of the metadata store that is not a shard's.
//!
//! A few nodes of each rack follow the store, and add each change to a file. No change is reported as done before it
//! is [on enough disks](saved_up_to), so a [rebuild](crate::rebuild) finds it after any loss that messages survive.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use probe::Bug;
use serde::{Deserialize, Serialize};

use crate::racks::Racks;
use crate::roll_call::Roll;
use crate::{DiskId, NodeName, Replication, Revision, RollCallId, StorageRecord, StorageState, racks};

/// A point in the store's history. A restored store uses its revisions again, but only under another roll call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// The store's latest roll call at that point.
    pub roll_call: RollCallId,
    /// The store's revision.
    pub revision: Revision,
}

/// The last thing that happened to a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// When it happened.
    pub revision: Revision,
    /// The record as the store has it, or `None` for a deletion.
    pub value: Option<Bytes>,
}

/// A whole copy, by key.
pub type Catalogue = BTreeMap<String, Write>;

/// What is added to a copy's file at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Addition {
    /// A part of the snapshot with which the file begins.
    Page(Vec<(String, Write)>),
    /// With these, the copy has every write up to that version.
    Writes(Vec<(String, Write)>, Version),
    /// It means nothing now, and is no longer written. A file of an earlier build may end with one.
    Restored(Revision),
}

/// How far a copy goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// `None` if there is no copy that can be used.
    pub version: Option<Version>,
    /// It may have gone further than it can be read.
    pub is_damaged: bool,
}

/// A node's record in the store of what it has saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// The copy is gone if the node now has another.
    pub disk: DiskId,
    /// The copy has every write up to here.
    pub revision: Revision,
}

/// Whether this node is to keep its copy up to date. Each that does hears of every write, so a large cluster has only a
/// few: over twice the ack quorum in all, and an ack quorum in each rack.
pub fn is_keeper(roll: &Roll, me: &str) -> bool {
    let Some(own) = roll.nodes.get(me) else { return true };
    let stays = |name: &NodeName, node: &StorageRecord| {
        counts(node) && node.state == StorageState::Active && roll.present.contains(name)
    };
    let present = roll.nodes.iter().filter(|&(name, node)| stays(name, node));
    let racks = present.map(|(_, node)| &node.rack).collect::<BTreeSet<_>>().len().max(1);
    let per_rack = (2 * roll.ack_quorum + 1).div_ceil(racks).max(roll.ack_quorum);
    let goes_first = |&(name, node): &(&NodeName, &StorageRecord)| {
        name.as_str() < me && node.rack == own.rack && stays(name, node)
    };
    roll.nodes.iter().filter(goes_first).count() < per_rack
}

/// Whether the cluster has Qa disks for the catalogue. Until then [`saved_up_to`] may vouch for too few, so an owner must
/// not be told anything that a lost store would make wrong.
pub fn has_enough_keepers(nodes: &BTreeMap<NodeName, StorageRecord>, replication: Replication) -> bool {
    nodes.values().filter(|node| counts(node)).count() >= replication.ack_quorum()
}

/// The revision up to which Qa disks have the catalogue, in two racks if the cluster is to outlive one. A cluster to
/// which fewer nodes have come has stored no message, and waits only for those that it has. One that has lost nodes may
/// have messages, and saves nothing until others have joined.
pub fn saved_up_to(
    nodes: &BTreeMap<NodeName, StorageRecord>,
    saved: &BTreeMap<NodeName, Saved>,
    replication: Replication,
) -> Revision {
    let has_come = |node: &&StorageRecord| node.standing.is_member || node.standing.joined_with.is_some();
    if !has_enough_keepers(nodes, replication)
        && nodes.values().filter(has_come).count() >= replication.ack_quorum()
        && !probe::planted(Bug::LastKeeperSavesAlone)
    {
        return Revision::ABSENT;
    }
    let copy_of = |(name, node): (&NodeName, &StorageRecord)| {
        let saved = saved.get(name).filter(|saved| saved.disk == node.disk);
        counts(node).then(|| (Reverse(saved.map_or(Revision::ABSENT, |saved| saved.revision)), name.clone()))
    };
    let mut copies: Vec<_> = nodes.iter().filter_map(copy_of).collect();
    copies.sort();
    let disks_min = if probe::planted(Bug::OneCopyOfCatalogue) { 1 } else { replication.ack_quorum() };
    let racks_min = if Racks::of(nodes.values()).limit(replication).is_some() { 2 } else { 1 };
    let (mut reached, mut racks) = (Revision(u64::MAX), BTreeSet::new());
    for (disks, (Reverse(revision), name)) in (1..).zip(&copies) {
        reached = *revision;
        racks.insert(&nodes[name].rack);
        let breaks_pledges =
            racks::are_pledged_to_one(copies[..disks].iter().map(|(_, name)| nodes.get(name)));
        if disks >= disks_min && racks.len() >= racks_min && !breaks_pledges {
            break;
        }
    }
    reached
}

fn counts(node: &StorageRecord) -> bool {
    node.standing.is_member && node.state != StorageState::Lost
}
