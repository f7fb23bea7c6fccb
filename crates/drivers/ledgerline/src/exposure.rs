//! A node's `credentials` and `insecure` keys, which all roles share.
//!
//! Whoever reaches an unsecured storage port can fence or read any ledger. So a node listens beyond
//! loopback only with credentials, or when it is told explicitly that the network is trusted.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use schemars::JsonSchema;
use serde::Deserialize;
use toml::Table;

use crate::context;
use crate::interpret::interpret;

const ADDRESS_KEYS: [&str; 6] = ["listen", "door", "mqtt", "http", "broker_http", "peer_listen"];

#[derive(Deserialize, JsonSchema)]
pub struct Exposure {
    // It keeps strangers out. It is off by default because only the operator can make the certificates, and without
    // them a node stays on loopback. Turn it on for any node that others can reach. In the first version it cost 21 to
    // 32% more CPU for each message. See journal/security.md.
    /// This host's folder from `ledgerline security init`. It turns on TLS and authentication on every port.
    credentials: Option<PathBuf>,
    // It spares the making of certificates. It is off by default because anyone who reaches the node can then read or
    // fence its ledgers. Turn it on only on a trusted network, or in a container for tests. See
    // journal/off-by-default.md.
    /// Whether the node may listen beyond loopback without credentials.
    #[serde(default)]
    insecure: bool,
}

impl Exposure {
    /// Takes the two keys out of a node's settings, and checks its addresses against them.
    pub fn take(settings: &mut Table) -> Result<Self> {
        let keys = ["credentials", "insecure"].into_iter().filter_map(|key| settings.remove_entry(key));
        let exposure: Self = interpret(keys.collect())?;
        ensure!(
            !(exposure.insecure && exposure.credentials.is_some()),
            "give --credentials or --insecure, not both"
        );
        for key in ADDRESS_KEYS {
            let address = settings.get(key).and_then(|value| value.as_str()?.parse::<SocketAddr>().ok());
            if let Some(address) = address.filter(|address| !address.ip().is_loopback())
                && exposure.credentials.is_none()
                && !exposure.insecure
            {
                bail!(
                    "`{key}` is {address}, which other machines can reach, and anyone there could read or destroy \
                     the data. Give --credentials (see `ledgerline security init`), or --insecure on a trusted network"
                );
            }
        }
        Ok(exposure)
    }

    /// From here on, every port and connection of the process uses the credentials.
    pub fn install(&self) -> Result<()> {
        ensure!(!context::is_chosen(), "a node finds its cluster by its settings, and takes no --context");
        if let Some(dir) = self.credentials.clone().or_else(context::folder_in_environment) {
            transport::credentials::install(&dir)?.serve()?;
        } else if self.insecure {
            tracing::warn!(
                "running without security: whoever reaches this node's ports can read or destroy its data"
            );
        }
        Ok(())
    }
}
