//! The file of saved contexts. It names the files that hold secrets, and holds none itself.

use std::collections::BTreeMap;
use std::env;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use serde::{Deserialize, Serialize};

/// How to reach one cluster. Each command needs only some of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Context {
    /// The directory that `cluster init` wrote, which gives all the addresses.
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The service URL, for `produce`, `consume` and `bench`.
    #[arg(long)]
    pub url: Option<String>,
    /// The brokers' HTTP ports, for topics, subscriptions, namespaces and tenants.
    #[arg(long, value_name = "URL,...", value_delimiter = ',', value_parser = transport::node_url)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub admin_url: Vec<String>,
    /// The client URLs of the etcd members, for the commands that repair a cluster.
    #[arg(long, value_name = "URL,...", value_delimiter = ',', value_parser = transport::node_url)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub etcd: Vec<String>,
    /// A folder from `ledgerline security init`: the client's, or a host's for the commands that repair a cluster.
    #[arg(long, value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    /// A file that holds a token. It is read at each connection, so it can be renewed.
    #[arg(long, value_name = "FILE")]
    pub login_file: Option<PathBuf>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Saved {
    /// The one that is used when a command names no cluster.
    pub current: Option<String>,
    pub contexts: BTreeMap<String, Context>,
}

impl Context {
    pub fn names_a_cluster(&self) -> bool {
        self.dir.is_some() || self.url.is_some() || !self.admin_url.is_empty() || !self.etcd.is_empty()
    }
}

impl Saved {
    /// A user without the file has no contexts.
    pub fn read() -> Result<Self> {
        let Some(path) = path() else { return Ok(Self::default()) };
        let text = match transport::text::read(&path) {
            Err(error) if [ErrorKind::NotFound, ErrorKind::NotADirectory].contains(&error.kind()) => {
                String::new()
            }
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        toml::from_str(&text).with_context(|| format!("cannot read the contexts in {}", path.display()))
    }

    /// In one step, since another command may be reading it.
    pub fn write(&self) -> Result<()> {
        let path = path().context("there is nowhere to save contexts; set HOME or XDG_CONFIG_HOME")?;
        durable::write(&path, toml::to_string(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn get(&self, name: &str) -> Result<&Context> {
        self.contexts
            .get(name)
            .with_context(|| format!("there is no context `{name}`; see `ledgerline context list`"))
    }
}

fn path() -> Option<PathBuf> {
    let given = env::var_os("XDG_CONFIG_HOME").filter(|dir| !dir.is_empty()).map(PathBuf::from);
    Some(given.or_else(|| Some(env::home_dir()?.join(".config")))?.join("ledgerline/contexts.toml"))
}
