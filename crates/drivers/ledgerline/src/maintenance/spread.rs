//! What operators' commands say about racks: whether the generations are spread over them, and what a node's
//! leaving does to that.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use ledger::racks::{Rack, Racks, Spread};
use ledger::{Key, NodeName, Replication, StorageRecord, StorageState};
use transport::Host;

use super::copies::Nodes;
use super::listed;

const EXAMPLES_MAX: usize = 10;

/// A generation, and the node that has each of its seats.
pub struct Seated {
    pub key: Key,
    pub is_open: bool,
    pub nodes: Vec<Option<NodeName>>,
}

/// A cluster's storage nodes, by rack.
pub struct Layout<'a> {
    nodes: &'a Nodes,
    racks: Racks,
    replication: Replication,
}

impl<'a> Layout<'a> {
    pub fn new(nodes: &'a Nodes, replication: Replication) -> Self {
        Self { nodes, racks: Racks::of(nodes.values()), replication }
    }

    /// How many copies the racks allow an entry while its generation is open.
    pub fn copies_while_open(&self) -> usize {
        let write_quorum = self.replication.write_quorum();
        match self.racks.limit(self.replication) {
            Some(_) => self.racks.room_for(self.replication, write_quorum),
            None => write_quorum,
        }
    }

    /// Says what the racks give, and fails if a generation is in fewer than it should be.
    pub fn verify(&self, generations: &[Seated]) -> Result<()> {
        self.describe();
        let active = self.nodes.values().filter(|node| node.state == StorageState::Active);
        let machines =
            active.filter_map(|node| Some((Host::with_port(&node.address).ok()?.0, node.rack.as_deref()?)));
        if let Some(split) = find_split(machines).filter(|_| self.racks.limit(self.replication).is_some()) {
            bail!(split);
        }
        let faults: Vec<_> = generations.iter().filter_map(|seated| self.fault(seated)).collect();
        faults.iter().take(EXAMPLES_MAX).for_each(|fault| println!("{fault}"));
        ensure!(
            faults.is_empty(),
            "{} generations are in too few racks; rolls and repair spread them while every rack runs and has room",
            faults.len()
        );
        Ok(())
    }

    fn describe(&self) {
        if self.racks.count() > 0 {
            let sizes = self.racks.sizes().iter().map(|(rack, size)| format!("{size} in {rack}"));
            println!("Active storage nodes: {}.", listed(sizes));
        }
        if let Some(shortfall) = self.racks.shortfall(self.replication) {
            return println!("{shortfall}.");
        }
        let active = self.nodes.iter().filter(|(_, node)| node.state == StorageState::Active);
        let unlabelled = listed(active.filter(|(_, node)| node.rack.is_none()).map(|(name, _)| name));
        if !unlabelled.is_empty() {
            println!("These name no rack, and get no seats until they do: {unlabelled}.");
        }
        if self.copies_while_open() < self.replication.write_quorum() {
            println!(
                "The racks have room for only {} copies of a new entry; add one.",
                self.copies_while_open()
            );
        }
    }

    fn fault(&self, Seated { key, is_open, nodes }: &Seated) -> Option<String> {
        let rack_of = |node: &NodeName| self.nodes.get(node)?.rack.as_ref();
        let seats: Vec<Option<Rack>> = nodes.iter().map(|node| node.as_ref().map(rack_of)).collect();
        let could_spread = self.racks.could_spread(self.replication, &seats);
        let is_faulty = match (self.racks.limit(self.replication), is_open) {
            // Without a limit, an owner rightly leaves a rack whose nodes are slow.
            (None, true) => false,
            (None, false) => could_spread,
            (Some(_), true) => self.racks.is_crowded(self.replication, &seats),
            (Some(_), false) => {
                let known: Vec<_> = seats.iter().map(|seat| seat.filter(Option::is_some)).collect();
                could_spread || Spread::of(self.replication, &known).least < 2
            }
        };
        let place = |node: &NodeName| format!("{node} in {}", rack_of(node).map_or("no rack", |rack| rack));
        is_faulty.then(|| format!("{key} is on {}", listed(nodes.iter().flatten().map(place))))
    }

    /// What they would be once this node has left, and an operator has lifted the rule of two racks or has not.
    fn racks_without(&self, name: &str, is_lifted: bool) -> Racks {
        let leaving =
            self.nodes.get(name).map(|node| StorageRecord { state: StorageState::Lost, ..node.clone() });
        let others = self.nodes.iter().filter(|(other, _)| *other != name).map(|(_, node)| node);
        let racks = Racks::of(others.chain(&leaving));
        if is_lifted { racks.lifted() } else { racks }
    }

    /// What the cluster would be left with, if it can outlive a rack now and could not without this node.
    pub fn shortfall_without(&self, name: &str, is_lifted: bool) -> Option<String> {
        self.racks.limit(self.replication)?;
        let others = self.racks_without(name, is_lifted);
        let is_worse =
            self.racks.are_enough(self.replication.ack_quorum()) || others.count() < self.racks.count();
        others.shortfall(self.replication).filter(|_| is_worse)
    }

    /// Whether the other nodes' racks would have no room for one of this node's seats.
    ///
    /// Repair moves one seat at a time, and never leaves a write set in one rack. So with striping, the last node of a
    /// rack may have a seat that no other can take, unless they have room for a whole generation.
    pub fn needs_seat_on(&self, name: &str, is_lifted: bool) -> bool {
        let others = self.racks_without(name, is_lifted);
        let is_last = others.count() < self.racks.count();
        let seats = if is_last { self.replication.seats() } else { self.replication.write_quorum() };
        others.room_for(self.replication, seats) < self.racks.room_for(self.replication, seats)
    }
}

/// Says of one machine whose storage nodes are in two racks that they are.
pub fn find_split<'a>(storage: impl IntoIterator<Item = (Host, &'a str)>) -> Option<String> {
    let mut seen = BTreeMap::new();
    storage.into_iter().filter(|(host, _)| !host.is_loopback()).find_map(|(host, rack)| {
        let other = *seen.entry(host.clone()).or_insert(rack);
        (other != rack).then(|| {
            format!(
                "the machine {host} has storage nodes in both {other} and {rack}, so it can acknowledge a message alone. \
                 Give all its nodes one `rack`, and restart them one at a time"
            )
        })
    })
}
