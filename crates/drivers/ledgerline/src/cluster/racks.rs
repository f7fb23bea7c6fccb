//! Which rack `cluster init` gives each storage node and broker.
//!
//! A rack belongs to a machine. If one machine had nodes in two racks, it could confirm a message alone, and its loss would
//! take the message with it. On loopback, where clusters are only tried out, each node stands for a machine.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use ledger::racks::{RACKS_MIN, named};
use transport::Host;

use super::earlier::Earlier;
use super::layout::Layout;
use super::place::Place;
use crate::manifest::Role;

const ROLES: [Role; 2] = [Role::Storage, Role::Broker];

/// What the operator has said.
pub struct Wish {
    /// `--racks`.
    pub count: Option<usize>,
    /// From the `--hosts` file.
    pub named: BTreeMap<Host, String>,
}

/// The racks by the nodes' names. A node that has one keeps it, unless the `--hosts` file names another.
pub fn assign(layout: &Layout, earlier: &Earlier, wish: &Wish) -> Result<BTreeMap<String, String>> {
    let places = || ROLES.into_iter().flat_map(|role| layout.of(role));
    let had = |place: &Place| Some(named(earlier.at(place)?.settings()?.get("rack")?.as_str())?.to_string());
    let kept = |place: &Place| wish.named.get(&place.host).cloned().or_else(|| had(place));
    let mut machines = BTreeMap::new();
    for place in places() {
        kept(place).into_iter().for_each(|rack| _ = machines.entry(machine_of(place)).or_insert(rack));
    }
    let in_use = BTreeSet::from_iter(machines.values().cloned());
    // A new cluster that names one rack waits for a second.
    let dealt = Vec::from_iter(wish.count.filter(|&it| it > 1).into_iter().flat_map(|it| 0..it));
    let dealt = Vec::from_iter(dealt.iter().map(|number| format!("rack-{number}")));
    let storage_machines = BTreeSet::from_iter(layout.of(Role::Storage).map(machine_of)).len();
    ensure!(
        earlier.exists() || storage_machines >= dealt.len().min(layout.of(Role::Storage).count()),
        "{} racks need storage nodes on as many machines, and these are on {storage_machines}: one machine cannot be in two",
        dealt.len()
    );
    let is_each_a_rack = match earlier.exists() {
        true => !machines.is_empty() && machines.iter().all(|(machine, rack)| machine == rack),
        false => {
            machines.is_empty() && (RACKS_MIN..layout.of(Role::Storage).count()).contains(&storage_machines)
        }
    };
    let mut racks = BTreeMap::new();
    for place in places() {
        let machine = machine_of(place);
        let is_new = earlier.at(place).is_none_or(|laid| laid.settings().is_none());
        let rack = if let Some(rack) = kept(place).or_else(|| machines.get(&machine).cloned()) {
            rack
        } else if !dealt.is_empty() && in_use.iter().all(|rack| dealt.contains(rack)) {
            emptiest(dealt.iter(), layout, place.role, &machines)
        } else if is_each_a_rack && dealt.is_empty() && (is_new || place.role == Role::Storage) {
            machine.clone()
        } else if in_use.is_empty()
            || !is_new
            || (place.role == Role::Broker
                && dealt.is_empty()
                && !layout.of(Role::Broker).any(|it| kept(it).is_some()))
        {
            continue;
        } else if place.host.is_loopback() {
            emptiest(in_use.iter(), layout, place.role, &machines)
        } else {
            bail!(
                "the cluster has racks, so name that of {} under \"racks\" in the --hosts file",
                place.host
            );
        };
        machines.entry(machine).or_insert_with(|| rack.clone());
        racks.insert(place.name(), rack);
    }
    if storage_machines > dealt.len() && !dealt.is_empty() && wish.named.is_empty() {
        tell_dealt(layout, &machines);
    }
    Ok(racks)
}

fn machine_of(place: &Place) -> String {
    if place.host.is_loopback() { place.name() } else { place.host.bare().into() }
}

/// The first of the racks that have the fewest machines of this role.
fn emptiest<'a>(
    racks: impl Iterator<Item = &'a String>,
    layout: &Layout,
    role: Role,
    machines: &BTreeMap<String, String>,
) -> String {
    let own = BTreeSet::from_iter(layout.of(role).map(machine_of));
    let size = |rack: &&String| own.iter().filter(|machine| machines.get(*machine) == Some(rack)).count();
    racks.min_by_key(size).expect("the callers have some").clone()
}

/// Only the operator knows whether machines that have taken turns do fail together.
fn tell_dealt(layout: &Layout, machines: &BTreeMap<String, String>) {
    let mut racks = BTreeMap::<_, BTreeSet<_>>::new();
    for place in layout.of(Role::Storage).filter(|place| !place.host.is_loopback()) {
        machines
            .get(&machine_of(place))
            .into_iter()
            .for_each(|it| _ = racks.entry(it).or_default().insert(place.host.bare()));
    }
    for (rack, hosts) in &racks {
        println!("{rack} has the storage of {}.", Vec::from_iter(hosts.iter().copied()).join(", "));
    }
    if !racks.is_empty() {
        println!(
            "If those are not the machines' zones, name the zones under \"racks\" in the --hosts file, and run this again."
        );
    }
}
