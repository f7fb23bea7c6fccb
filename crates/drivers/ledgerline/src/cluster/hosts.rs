//! The machines of a cluster, as the `--hosts` file of `cluster init` names them.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail};
use serde::Deserialize;
use transport::Host;

use crate::manifest::Role;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Hosts {
    meta: Option<Vec<Host>>,
    storage: Option<Vec<Host>>,
    broker: Option<Vec<Host>>,
    gateway: Option<Vec<Host>>,
    /// Each rack's hosts.
    racks: BTreeMap<String, Vec<Host>>,
}

impl Hosts {
    pub fn read(file: &Path) -> Result<Self> {
        let text = transport::text::read(file).with_context(|| format!("cannot read {}", file.display()))?;
        serde_json::from_str(&text).with_context(|| {
            format!(
                "{} must map each role to a list of host names, and \"racks\" to such lists",
                file.display()
            )
        })
    }

    pub fn of(&self, role: Role) -> Option<&Vec<Host>> {
        match role {
            Role::Meta => self.meta.as_ref(),
            Role::Storage => self.storage.as_ref(),
            Role::Broker => self.broker.as_ref(),
            Role::Gateway => self.gateway.as_ref(),
        }
    }

    /// The rack of each host for which the file names one.
    pub fn racks(&self) -> Result<BTreeMap<Host, String>> {
        let mut racks = BTreeMap::new();
        for (name, hosts) in &self.racks {
            let rack = ledger::racks::named(Some(name)).context("a rack in the --hosts file has no name")?;
            for host in hosts {
                if let Some(other) = racks.insert(host.clone(), rack.to_string()).filter(|it| *it != rack) {
                    bail!("the --hosts file puts {host} into both {other} and {rack}");
                }
            }
        }
        Ok(racks)
    }
}
