//! Where `cluster init` puts gateways.
//!
//! A cluster on separate machines has them by default, since without any its clients wait for a minute at a broker whose
//! machine has died. They go where no broker runs, because a gateway that dies with a broker is of no use.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use transport::Host;

use super::earlier::Earlier;
use super::layout::{Layout, as_before, in_turn};
use crate::manifest::Role;
use crate::security;

/// What the operator has said.
pub struct Wish<'a> {
    pub count: Option<usize>,
    /// The gateways' hosts in the `--hosts` file.
    pub named: Option<Vec<Host>>,
    pub vault: Option<&'a Path>,
    pub is_local: bool,
}

/// Adds the gateways to a layout that has all other nodes.
pub fn add(layout: &mut Layout, earlier: &Earlier, wish: Wish) -> Result<()> {
    let had = earlier.of(Role::Gateway).count();
    if wish.named.is_none() && had > 0 {
        return layout.add(Role::Gateway, as_before(Role::Gateway, wish.count, earlier), earlier);
    }
    // A cluster that exists keeps the service URL that its applications have been given.
    let listed = wish.named.as_ref().map(Vec::len);
    let count = wish.count.or(listed).or(earlier.exists().then_some(0));
    if count == Some(0) || (wish.is_local && count.is_none()) {
        return layout.add(Role::Gateway, Vec::new(), earlier);
    }
    let hosts = match wish.named {
        Some(named) => named,
        None if wish.is_local => vec![Host::loopback()],
        None => hosts_without_broker(layout),
    };
    match obstacle(&hosts, wish.vault.filter(|_| !wish.is_local))? {
        None => layout.add(Role::Gateway, in_turn(&hosts, count.unwrap_or(hosts.len())), earlier),
        Some(obstacle) => {
            ensure!(count.is_none(), obstacle);
            println!(
                "Note: the cluster has no gateway, so its clients will wait for a minute at a broker whose machine has \
                 died. To add one, {obstacle}, and run this command again with --gateways."
            );
            Ok(())
        }
    }
}

fn hosts_without_broker(layout: &Layout) -> Vec<Host> {
    let hosts_of = |role| BTreeSet::from_iter(layout.of(role).map(|place| place.host.clone()));
    hosts_of(Role::Meta).difference(&hosts_of(Role::Broker)).cloned().collect()
}

/// What the operator must do before gateways can run on these hosts.
fn obstacle(hosts: &[Host], vault: Option<&Path>) -> Result<Option<String>> {
    if hosts.is_empty() {
        return Ok(Some("name a host for \"gateway\" in the --hosts file".into()));
    }
    // TLS passes through a gateway, so the brokers answer to its name.
    let Some(vault) = vault.filter(|vault| vault.exists()) else { return Ok(None) };
    let aliases = security::aliases(vault)?;
    let missing =
        Vec::from_iter(hosts.iter().filter(|host| !aliases.contains(host)).map(Host::bare)).join(",");
    Ok((!missing.is_empty()).then(|| {
        let vault = vault.display();
        format!("run `ledgerline security init --dir {vault} --hosts {missing} --aliases {missing}`")
    }))
}
