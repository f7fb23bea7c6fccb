//! The cluster that `cluster init` finds in its directory.
//!
//! A second run only adds. Its flags say what is to change, and all else comes from here. If it came from the flags'
//! defaults, adding a node would turn security off, and give running nodes other ports.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use toml::{Table, Value};
use transport::Host;

use super::place::{Place, port_of};
use crate::manifest::{Manifest, Node, Role};

/// It has no nodes if the directory is new.
#[derive(Default)]
pub struct Earlier {
    pub nodes: Vec<Laid>,
    pub service_url: String,
}

/// A node that an earlier run has laid out.
pub struct Laid {
    pub place: Place,
    pub node: Node,
    /// What its file says now. `None` if that is empty or gone.
    settings: Option<Table>,
    /// An operator moves the folder away once the cluster no longer needs the node.
    pub has_folder: bool,
}

impl Earlier {
    pub fn read(dir: &Path) -> Result<Self> {
        if !Manifest::path(dir).exists() {
            // The manifest is written last, so a first run that was interrupted leaves none. Its nodes have never run.
            let data = std::fs::read_dir(dir.join("meta-0/data")).into_iter().flatten();
            ensure!(
                data.count() == 0,
                "{} holds a cluster without its cluster.json, so its nodes' ports and hosts are unknown: put that file back",
                dir.display()
            );
            return Ok(Self::default());
        }
        let Manifest { nodes, service_url, .. } = Manifest::read_even_if_moved(dir)?;
        let nodes = nodes.into_iter().map(|node| Laid::read(dir, node)).collect::<Result<_>>()?;
        Ok(Self { nodes, service_url })
    }

    pub fn exists(&self) -> bool {
        !self.nodes.is_empty()
    }

    pub fn of(&self, role: Role) -> impl Iterator<Item = &Laid> {
        self.nodes.iter().filter(move |laid| laid.place.role == role)
    }

    pub fn at(&self, place: &Place) -> Option<&Laid> {
        self.of(place.role).find(|laid| laid.place.index == place.index)
    }

    /// The settings of the first node of this role that has any.
    pub fn settings_of(&self, role: Role) -> Option<&Table> {
        self.of(role).find_map(Laid::settings)
    }

    pub fn number<T: TryFrom<i64>>(&self, role: Role, key: &str) -> Option<T> {
        self.settings_of(role)?.get(key)?.as_integer()?.try_into().ok()
    }

    /// The value of this key at the first node that has it, whatever its role.
    pub fn any(&self, key: &str) -> Option<&Value> {
        self.nodes.iter().find_map(|laid| laid.settings()?.get(key))
    }

    /// The folder of `security init`, if the nodes' credentials are still where `--credentials` has put them.
    pub fn vault(&self) -> Option<PathBuf> {
        self.nodes.iter().find_map(|laid| {
            let own = Path::new(laid.settings()?.get("credentials")?.as_str()?);
            let vault = own.parent()?.parent()?;
            (crate::security::host_dir(vault, &laid.place.host) == own).then(|| vault.to_owned())
        })
    }

    pub fn is_on_hosts(&self) -> bool {
        self.nodes.iter().any(|laid| laid.node.host.is_some())
    }

    pub fn base_port(&self) -> Option<u16> {
        self.nodes.iter().map(|laid| laid.place.port).min()
    }

    pub fn first_mqtt_port(&self) -> Option<u16> {
        self.nodes.iter().filter_map(|laid| port_of(laid.settings()?, "mqtt")).min()
    }

    /// For how many threads the manifest gives a broker ports.
    pub fn threads(&self) -> Option<u16> {
        let Laid { place, node, .. } = self.of(Role::Broker).next()?;
        let has_door = self.settings_of(Role::Broker).is_some_and(|settings| place.has_door(settings));
        Some((node.ports.len() as u16).saturating_sub(1 + u16::from(has_door)).max(1))
    }

    pub fn is_called_at_doors(&self) -> bool {
        let addresses = || self.service_url.split(['/', ',']);
        let door = |Laid { place, .. }: &Laid| format!("{}:{}", place.host, place.door_port());
        self.of(Role::Broker).any(|laid| addresses().any(|address| address == door(laid)))
    }
}

impl Laid {
    fn read(dir: &Path, node: Node) -> Result<Self> {
        let strange =
            || format!("{} was not written by `ledgerline cluster init`", Manifest::path(dir).display());
        let index = node.name.strip_prefix(node.role.name()).and_then(|rest| rest.strip_prefix('-'));
        let place = Place {
            role: node.role,
            index: index.and_then(|index| index.parse().ok()).with_context(strange)?,
            host: node.host.as_deref().map_or(Ok(Host::loopback()), str::parse)?,
            port: *node.ports.first().with_context(strange)?,
        };
        let path = place.config_file(dir);
        let text = path.exists().then(|| transport::text::read(&path)).transpose();
        let text = text.with_context(|| format!("cannot read {}", path.display()))?.unwrap_or_default();
        let settings: Table =
            text.parse().with_context(|| format!("{} is not valid TOML", path.display()))?;
        let has_folder = dir.join(&node.name).exists();
        Ok(Self { place, node, settings: (!settings.is_empty()).then_some(settings), has_folder })
    }

    pub fn settings(&self) -> Option<&Table> {
        self.settings.as_ref()
    }

    /// Whether its data is in the folder that `init` gave it, and so has moved if the cluster's directory has.
    pub fn keeps_data_at_home(&self) -> bool {
        let home = self.node.command.last().and_then(|config| Path::new(config).parent());
        let named = self.settings().and_then(|settings| settings.get("data_dir")?.as_str());
        home.zip(named).is_some_and(|(home, named)| home.join("data") == Path::new(named))
    }
}
