//! When the entries that a recovery found have enough copies, as a pure function of who has taken them.
//!
//! An entry may have been found on one seat alone. Once its generation is closed it is as good as
//! confirmed, so it must first be on Qa nodes that a reader of the closed record will ask, and they must not all be
//! in one rack.

use probe::Bug;

use super::Recovered;
use crate::{Holder, NodeName, Replication, Seat, SeatSet};

impl Recovered {
    /// Whether too few seats of its write set have it. `replication` is the generation's own.
    pub fn needs_copies(&self, replication: Replication) -> bool {
        self.write_set(replication).and(self.held_by).len() < replication.ack_quorum()
            && !probe::planted(Bug::NoCopy)
    }

    fn write_set(&self, replication: Replication) -> SeatSet {
        replication.write_set(self.entry.ledger, self.entry.id)
    }
}

/// The substitutes that the closed record must name, or `None` while some entry has too few copies.
/// Each of `done_by` has synced all of `recovered`. A copy counts only if the racks `admit` its node beside those
/// that count already.
pub fn extra_holders(
    replication: Replication,
    seats: &[Option<Seat>],
    recovered: &[Recovered],
    done_by: &[Holder],
    admit: impl Fn(&NodeName, &[&NodeName]) -> bool,
) -> Option<Vec<Holder>> {
    let seat_of = |holder: &Holder| {
        seats.iter().position(|seat| seat.as_ref().is_some_and(|seat| seat.holder() == *holder))
    };
    let copied: SeatSet = done_by.iter().filter_map(seat_of).collect();
    let mut extra_holders: Vec<Holder> = Vec::new();
    for recovered in recovered {
        let write_set = recovered.write_set(replication);
        let seated = write_set.and(recovered.held_by.or(copied)).iter();
        // Nodes are counted, not disks: one that has been emptied since it answered has one copy, not two.
        let counts = |node: &NodeName, nodes: &[&NodeName]| {
            !nodes.contains(&node) && (admit(node, nodes) || probe::planted(Bug::CopyWithinRack))
        };
        let mut nodes = Vec::new();
        for seat in seated.filter_map(|seat| seats[seat].as_ref()) {
            if counts(&seat.node, &nodes) {
                nodes.push(&seat.node);
            }
        }
        while nodes.len() < replication.ack_quorum() {
            let substitute = done_by.iter().find(|holder| counts(&holder.node, &nodes))?;
            nodes.push(&substitute.node);
            if !extra_holders.contains(substitute) {
                probe::reached("recovery: a substitute took a copy");
                extra_holders.push(substitute.clone());
            }
        }
    }
    Some(extra_holders)
}
