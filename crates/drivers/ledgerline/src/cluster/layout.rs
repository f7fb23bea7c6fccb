//! Where each node of a cluster goes.
//!
//! A node that has been laid out keeps its name, its host and its ports, since it may be running and clients know it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use transport::Host;

use super::earlier::Earlier;
use super::place::{Place, block_of};
use crate::manifest::Role;

/// The host of each of `count` nodes. Each goes to the next of the `hosts`, round and round.
pub fn in_turn(hosts: &[Host], count: usize) -> Vec<Host> {
    hosts.iter().cycle().take(count).cloned().collect()
}

/// The hosts of a role whose hosts no file names. Its nodes stay, and any more go where it has fewest.
pub fn as_before(role: Role, count: Option<usize>, earlier: &Earlier) -> Vec<Host> {
    let (needed, gone): (Vec<_>, Vec<_>) = earlier.of(role).partition(|laid| laid.has_folder);
    let mut hosts = Vec::from_iter(needed.iter().chain(&gone).map(|laid| laid.place.host.clone()));
    let count = count.unwrap_or(hosts.len());
    while let Some(host) = hosts.iter().min_by_key(|host| hosts.iter().filter(|it| it == host).count())
        && hosts.len() < count
    {
        hosts.push(host.clone());
    }
    hosts.truncate(count);
    hosts
}

pub struct Layout {
    base_port: u16,
    pub places: Vec<Place>,
}

impl Layout {
    pub fn new(base_port: u16) -> Self {
        Self { base_port, places: Vec::new() }
    }

    /// Gives the role one node for each of these hosts. The nodes that are there already come first.
    pub fn add(&mut self, role: Role, mut hosts: Vec<Host>, earlier: &Earlier) -> Result<()> {
        let mut candidates = Vec::from_iter(earlier.of(role));
        candidates.sort_by_key(|laid| !laid.has_folder);
        let mut kept = Vec::new();
        for laid in candidates {
            let wanted = hosts.iter().position(|host| *host == laid.place.host);
            // A node that is left out of the manifest could no longer be started or stopped.
            ensure!(
                wanted.is_some() || !laid.has_folder,
                "the cluster has the node {} on {}, which these flags leave out: keep it in the numbers and in the --hosts \
                 file, or move its folder away once the cluster no longer needs it",
                laid.node.name,
                laid.place.host
            );
            kept.extend(wanted.map(|at| hosts.remove(at)).map(|_| laid.place.clone()));
        }
        kept.sort_by_key(|place| place.index);
        self.places.extend(kept);
        let first_index = earlier.of(role).map(|laid| laid.place.index + 1).max().unwrap_or(0);
        for (index, host) in (first_index..).zip(hosts) {
            let taken = self.places.iter().chain(earlier.nodes.iter().map(|laid| &laid.place));
            let ends = taken.filter(|it| it.host == host).map(|it| it.port.saturating_add(block_of(it.role)));
            let port = ends.fold(self.base_port, Ord::max);
            port.checked_add(block_of(role)).context("ports pass 65535: lower --base-port")?;
            self.places.push(Place { role, index, host, port });
        }
        Ok(())
    }

    pub fn of(&self, role: Role) -> impl Iterator<Item = &Place> {
        self.places.iter().filter(move |place| place.role == role)
    }

    pub fn etcd_endpoints(&self) -> Vec<String> {
        self.of(Role::Meta).map(|meta| meta.http_url(meta.port)).collect()
    }

    pub fn etcd_members(&self) -> BTreeMap<String, String> {
        self.of(Role::Meta).map(|meta| (meta.name(), meta.http_url(meta.http_port()))).collect()
    }

    pub fn service_url(&self, has_doors: bool) -> String {
        let role =
            if has_doors || self.of(Role::Gateway).next().is_none() { Role::Broker } else { Role::Gateway };
        let port = |place: &Place| if has_doors { place.door_port() } else { place.port };
        let addresses = self.of(role).map(|place| format!("{}:{}", place.host, port(place)));
        format!("pulsar://{}", addresses.collect::<Vec<_>>().join(","))
    }
}
