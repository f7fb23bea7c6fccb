//! Whether each rack could be lost now, with no acknowledged message lost and no topic stopped.

use std::collections::BTreeSet;

use ledger::racks::Racks;
use ledger::{NodeName, Seat, StorageState};
use serde::Serialize;

use crate::node::Role;
use crate::survey::Survey;
use crate::words::{counted, listed};

#[derive(Debug, Serialize)]
pub struct Zone {
    name: String,
    nodes: usize,
    running: usize,
    /// Why it must not be lost now. `None` if it could be.
    obstacle: Option<String>,
}

impl Survey {
    /// The error says why the cluster cannot be promised to outlive any.
    pub fn zones(&self) -> Result<Vec<Zone>, String> {
        if let Some(shortfall) = Racks::of(self.records.storage.values()).shortfall(self.replication) {
            return Err(shortfall + ".");
        }
        let active = || self.records.storage.iter().filter(|(_, node)| node.state == StorageState::Active);
        let names: BTreeSet<_> = active().filter_map(|(_, node)| node.rack.as_deref()).collect();
        let zone = |name: &str| {
            let nodes = || active().filter(|(_, node)| node.rack.as_deref() == Some(name));
            Zone {
                name: name.into(),
                nodes: nodes().count(),
                running: nodes().filter(|(node, _)| !self.is_silent(Role::Storage, node)).count(),
                obstacle: self.obstacle(name),
            }
        };
        Ok(names.into_iter().map(zone).collect())
    }

    fn obstacle(&self, zone: &str) -> Option<String> {
        if !self.records.following {
            return Some("This broker cannot reach etcd, so nothing could be taken over.".into());
        }
        // Members name no zone, so any zone may have one.
        if let Some((what, None | Some(0))) = self.spare_members() {
            return Some(format!("{what} etcd cannot do without another member."));
        }
        let is_outside = |name: &&NodeName| {
            self.records.storage.get(*name).is_some_and(|node| node.rack.as_deref() != Some(zone))
        };
        let holders = self.repair.leavers.iter().filter(|(_, leaver)| {
            leaver.is_unreachable && !leaver.generations.as_ref().is_some_and(Vec::is_empty)
        });
        if let Some(away) = listed(holders.map(|(name, _)| name).filter(is_outside)) {
            return Some(format!("Copies on {away} are out of reach."));
        }
        let lagging = self.all(Role::Storage).filter(|(_, node)| {
            !node.is_silent && (node.gauge("storage_caught_up") != Some(1) || node.behind() > 0)
        });
        if let Some(lagging) = listed(lagging.map(|(name, _)| name).filter(is_outside)) {
            return Some(format!("Copies are still missing on {lagging}."));
        }
        let is_left = |seat: &Option<Seat>| {
            seat.as_ref().is_some_and(|it| is_outside(&&it.node) && !self.is_absent(it))
        };
        let is_thin = |seats: &&[Option<Seat>]| {
            let mut write_sets = self.replication.for_seats(seats.len()).write_sets();
            write_sets.any(|set| {
                set.iter().filter(|&seat| is_left(&seats[seat])).count() < self.replication.ack_quorum()
            })
        };
        match (
            self.open_seats().filter(is_thin).count(),
            self.total(Role::Storage, "storage_generations_badly_spread"),
        ) {
            (0, 0) => None,
            (0, closed) => Some(format!("Repair has yet to spread {}.", counted(closed, "generation"))),
            (open, _) => {
                Some(format!("The other zones have too few seats of {}.", counted(open as u64, "shard")))
            }
        }
    }
}
