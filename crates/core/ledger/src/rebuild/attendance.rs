//! Which storage nodes a rebuild must hear from, and what their records become.

use std::collections::{BTreeMap, BTreeSet};

use probe::Bug;
use smol_str::SmolStr;

use super::{Doubt, Overview};
use crate::racks::Racks;
use crate::roll_call::RollCall;
use crate::{DiskId, NodeName, Replication, RollCallId, Standing, StorageRecord, StorageState};

/// More than the lost store can have begun without any node hearing of them.
const ROLL_CALLS_SKIPPED: u32 = 256;

/// The nodes that have answered a survey, set against those that the cluster had.
#[derive(Debug)]
pub struct Attendance {
    /// The records for the new store.
    pub nodes: BTreeMap<NodeName, StorageRecord>,
    /// Those that have neither answered nor been declared lost. Nothing may be rebuilt while there are any.
    pub unheard: BTreeSet<NodeName>,
    /// Those on which the cluster counted, and that cannot show all that they took.
    pub gone: BTreeSet<NodeName>,
    /// Set if those are more than the cluster can do without.
    pub doubt: Option<Doubt>,
}

impl Attendance {
    /// `nodes` are the records in the newest copy of the catalogue, and `lost` is the operator's word. The disks of
    /// `old` nodes are earlier copies of themselves.
    pub fn take(
        mut nodes: BTreeMap<NodeName, StorageRecord>,
        overviews: &[Overview],
        lost: &BTreeSet<NodeName>,
        old: &BTreeSet<NodeName>,
        replication: Replication,
    ) -> Self {
        // The copy may be a moment older than a join, which Qa members' notes never are.
        let noted = overviews.iter().flat_map(|overview| &overview.notes.nodes);
        for (name, &disk) in noted.clone() {
            nodes.entry(name.clone()).or_insert_with(|| unrecorded(name, disk));
        }
        let is_forgotten = |name: &NodeName, disk| {
            nodes.get(name).is_some_and(|node| {
                node.state == StorageState::Lost && node.standing.joined_with == Some(disk)
            })
        };
        let joined =
            nodes.iter().filter_map(|(name, node)| Some((name, node.standing.joined_with.as_ref()?)));
        let (mut unheard, mut gone) = (BTreeSet::new(), BTreeSet::new());
        for (name, _) in joined.chain(noted).filter(|(name, disk)| !is_forgotten(name, **disk)) {
            match overviews.iter().find(|overview| overview.node == *name) {
                Some(overview)
                    if overview.notes.signed != RollCallId::NONE
                        && !overview.catalogue.is_damaged
                        && !old.contains(name) => {}
                None if !lost.contains(name) => drop(unheard.insert(name.clone())),
                Some(_) | None => drop(gone.insert(name.clone())),
            }
        }
        let racks: BTreeSet<_> = gone.iter().map(|name| nodes.get(name)?.rack.as_ref()).collect();
        let are_racks_enough = Racks::of(nodes.values()).are_enough(replication.ack_quorum());
        let is_one_rack = racks.len() == 1 && !racks.contains(&None) && are_racks_enough;
        let is_too_many = gone.len() >= replication.ack_quorum() && !is_one_rack;
        let doubt = is_too_many.then(|| Doubt::TooManyGone(gone.iter().cloned().collect()));
        for (name, node) in &mut nodes {
            match overviews.iter().find(|overview| overview.node == *name && overview.cluster.is_some()) {
                Some(overview) => {
                    let started =
                        StorageRecord { disk: overview.disk, state: StorageState::Active, ..node.clone() };
                    *node = node.clone().restarted_as(started);
                }
                None if lost.contains(name) || gone.contains(name) => {
                    // The copy may be older than its pledge, by which the cluster keeps the rule of two racks.
                    if are_racks_enough && node.state == StorageState::Active && node.pledge.rack.is_none() {
                        node.pledge.rack.clone_from(&node.rack);
                    }
                    node.state = StorageState::Lost;
                }
                None => {}
            }
        }
        Self { nodes, unheard, gone, doubt }
    }

    /// Gives a node's record the rack that the node itself names. The copy may be older than its join or its label, and
    /// brokers that counted a rack too few would let one rack confirm alone.
    pub fn set_rack(&mut self, node: &NodeName, rack: Option<SmolStr>) {
        if let Some(record) = self.nodes.get_mut(node) {
            record.rack = rack;
        }
    }

    /// The new store's roll call, which the survey has stood in for. It is later than any that is known, and its
    /// numbers leap past every generation that may have been opened. `None` if message IDs have no room for that.
    pub fn roll_call(last: &RollCall, overviews: &[Overview], random: u32) -> Option<RollCall> {
        let signed = overviews.iter().map(|overview| overview.notes.signed);
        let known = overviews.iter().flat_map(|overview| &overview.watermarks).map(|key| key.generation);
        let highest = known.fold(last.first_free_number, Ord::max);
        let ended = last.ended(Some(highest).filter(|_| !probe::planted(Bug::RebuildWithoutLeap)));
        let id = (0..ROLL_CALLS_SKIPPED).fold(signed.fold(last.id, Ord::max), |id, _| id.next(random));
        highest.may_skip().then_some(RollCall { id, ..ended })
    }
}

/// The record of a node that had joined too late for any copy of the catalogue. Without one, a recovery could wait for
/// it for ever. It gets its address if it starts again.
fn unrecorded(name: &str, disk: DiskId) -> StorageRecord {
    StorageRecord {
        address: format!("{name}:0").into(),
        http_port: 0,
        disk,
        incarnation: Default::default(),
        rack: None,
        state: StorageState::Active,
        pledge: Default::default(),
        standing: Standing { joined_with: Some(disk), ..Standing::default() },
    }
}
