//! Why a [roll call](crate::roll_call) can do without one whole rack.
//!
//! No receipt rests on one rack. But that follows from labels and states, and a restored store has old ones. So each node's
//! record also has a *pledge*, which names a rack, and nothing is confirmed on nodes alone that are pledged to the same.
//! Pledges follow the labels, but one ends only after a member outside its rack has noted that on its disk. If the store
//! forgets it, that member ends the pledge again before it signs. So if all who are absent from a roll call are still
//! pledged to one rack, no history has confirmed anything without a signer.

use std::collections::BTreeMap;

use probe::Bug;

use crate::racks::{Rack, Racks, are_pledged_to_one};
use crate::roll_call::{NODES_PER_EDIT, Roll, Signature};
use crate::{NodeName, Pledge, Replication, StorageRecord, StorageState};

/// Whether a generation whose seats have these pledges could confirm an entry in one rack.
pub fn is_broken_by(replication: Replication, seats: &[Rack]) -> bool {
    replication.for_seats(seats.len()).write_sets().any(|set| {
        let beside = |rack| set.iter().filter(|&seat| seats[seat] == Some(rack)).count();
        set.iter().filter_map(|seat| seats[seat]).any(|rack| beside(rack) >= replication.ack_quorum())
    })
}

impl StorageRecord {
    /// Whether it has left service while the cluster had three racks. Nodes are pledged only then, and the pledge of one
    /// that has left does not end by itself.
    pub fn keeps_rack_rule(&self) -> bool {
        self.state != StorageState::Active && self.pledge.rack.is_some()
    }

    /// The record with which it no longer does. It gets no seats, so the end of its pledge needs no witness.
    pub fn lifting_rack_rule(self) -> Option<Self> {
        let pledge = Pledge { rack: None, ended: self.pledge.ended + 1 };
        self.keeps_rack_rule().then_some(Self { pledge, ..self })
    }
}

impl Roll {
    /// The nodes whose pledges no longer agree with the labels, and so wait for a witness of their end.
    pub fn outdated_pledges(&self) -> impl Iterator<Item = (&NodeName, &StorageRecord)> {
        let has_limit = self.has_rack_limit();
        self.nodes.iter().filter(move |(_, node)| {
            let is_due = has_limit && node.pledge.rack == node.rack;
            node.pledge.rack.is_some() && !is_due && node.state == StorageState::Active
        })
    }

    /// Whether pledges are due, and no record has ever had one.
    pub fn lacks_its_first_pledge(&self) -> bool {
        self.nodes.values().all(|node| node.pledge == Pledge::default())
            && !self.make_pledges(|_| true).is_empty()
    }

    /// Adds the pledges that have ended to a node's notes, and those whose end it can witness.
    pub(crate) fn note_pledges(&self, me: &NodeName, noted: &mut BTreeMap<NodeName, u32>) {
        let witnessed = self.outdated_pledges().filter(|(_, node)| self.can_witness(me, node));
        let ending = witnessed.map(|(name, node)| (name, node.pledge.ended + 1));
        let ended = self.nodes.iter().map(|(name, node)| (name, node.pledge.ended));
        for (name, count) in ended.chain(ending) {
            if count > noted.get(name).copied().unwrap_or(0) {
                noted.insert(name.clone(), count);
            }
        }
    }

    /// The records that change because of the ends that a signer has noted.
    pub(crate) fn end_pledges(&self, signature: &Signature) -> Vec<(NodeName, StorageRecord)> {
        let me = &signature.signer.node;
        let mut changed = BTreeMap::new();
        for (name, &ended) in &signature.notes.pledges_ended {
            let Some(node) = self.nodes.get(name).filter(|node| node.pledge.ended < ended) else { continue };
            let may_end = if self.call.is_over {
                signature.is_saved && self.can_witness(me, node)
            } else {
                !probe::planted(Bug::TrustRestoredPledges)
            };
            if may_end && changed.len() < NODES_PER_EDIT {
                changed.insert(
                    name.clone(),
                    StorageRecord { pledge: Pledge { rack: None, ended }, ..node.clone() },
                );
            }
        }
        // Rewriting its own record makes the edit lose if the witness has been pledged to that rack meanwhile.
        if !changed.is_empty() {
            changed.entry(me.clone()).or_insert_with(|| self.nodes[me].clone());
        }
        changed.into_iter().collect()
    }

    /// The records of the chosen nodes that are due to be pledged. That needs no witness.
    pub(crate) fn make_pledges(
        &self,
        is_chosen: impl Fn(&NodeName) -> bool,
    ) -> Vec<(NodeName, StorageRecord)> {
        let has_limit = self.has_rack_limit();
        let due = self.nodes.iter().filter(|(_, node)| {
            has_limit && node.rack.is_some() && node.pledge.rack.is_none() && node.state != StorageState::Lost
        });
        let pledged = |(name, node): (&NodeName, &StorageRecord)| {
            let pledge = Pledge { rack: node.rack.clone(), ended: node.pledge.ended };
            (name.clone(), StorageRecord { pledge, ..node.clone() })
        };
        due.filter(|(name, _)| is_chosen(name)).take(NODES_PER_EDIT).map(pledged).collect()
    }

    /// Whether any member is outside this node's rack. If none is, an operator has declared them all lost.
    pub(crate) fn has_member_outside(&self, node: &StorageRecord) -> bool {
        self.nodes.values().any(|other| is_member_outside(other, node))
    }

    fn can_witness(&self, me: &NodeName, node: &StorageRecord) -> bool {
        self.nodes.get(me).is_some_and(|own| is_member_outside(own, node)) || !self.has_member_outside(node)
    }

    fn has_rack_limit(&self) -> bool {
        Racks::of(self.nodes.values()).are_enough(self.ack_quorum)
    }
}

fn is_member_outside(other: &StorageRecord, node: &StorageRecord) -> bool {
    other.standing.is_member
        && other.state != StorageState::Lost
        && !are_pledged_to_one([Some(other), Some(node)])
}
