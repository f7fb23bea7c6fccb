//! A node's configuration: a TOML file, overridden by flags, overridden by `--set`.
//!
//! All three are merged into one table, and only the node's own `Config` type judges it. So a key
//! means the same wherever it was given, and a misspelt one is refused wherever it was given.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use toml::{Table, Value};

use crate::exposure::Exposure;
use crate::interpret::interpret;

/// The flags that every kind of node has. It serializes to those that were given and are keys themselves.
#[derive(clap::Args, Default, Serialize)]
pub struct Sources {
    /// A TOML file of settings. Each flag here is also a key, with `_` for `-`. Flags win over the file.
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// Sets any key, also one that has no flag. docs/reference/settings.md lists them all. Repeatable.
    #[arg(long, value_name = "KEY=VALUE")]
    #[serde(skip)]
    set: Vec<Setting>,
    /// The node's name, unique in its cluster.
    #[arg(long)]
    name: Option<String>,
    /// The host name by which others reach this node. A broker also takes HOST:PORT.
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
    /// Where to serve /ready and /metrics, and on a broker the console and the admin API.
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    /// This host's folder from `ledgerline security init`. Turns on TLS and authentication on every port.
    #[arg(long, value_name = "DIR")]
    credentials: Option<String>,
    /// Further host names by which the HTTP port is reached, such as a proxy's or *.svc.cluster.local.
    ///
    /// Without credentials, other names are refused, because a web page could point its own name at this node.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    allowed_hosts: Option<Vec<String>>,
    /// Allows listening beyond loopback without credentials.
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    insecure: bool,
}

impl Sources {
    /// Builds a node's configuration, and installs its credentials. `flags` serializes to the keys that were given as flags.
    pub fn load<Config: DeserializeOwned>(&self, defaults: Table, flags: &impl Serialize) -> Result<Config> {
        let mut table = defaults;
        table.extend(self.config.as_deref().map(read).transpose()?.unwrap_or_default());
        table.extend(Table::try_from(flags)?);
        table.extend(Table::try_from(self)?);
        self.set.iter().for_each(|setting| setting.apply(&mut table));
        // A stray space would make one rack count as two.
        if let Some(Value::String(rack)) = table.get_mut("rack") {
            *rack = rack.trim().to_owned();
        }
        Exposure::take(&mut table)?.install()?;
        interpret(table).with_context(|| match &self.config {
            Some(file) => format!("in {} or the flags", file.display()),
            None => "in the flags (no --config file was given)".to_owned(),
        })
    }
}

fn read(file: &Path) -> Result<Table> {
    let text = transport::text::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    text.parse().with_context(|| format!("{} is not valid TOML", file.display()))
}

/// `KEY=VALUE`. The value is read as TOML if it can be, and else as a string, to spare the quotes.
#[derive(Clone, Debug)]
pub struct Setting {
    key: String,
    value: Value,
}

impl Setting {
    pub fn apply(&self, table: &mut Table) {
        table.insert(self.key.clone(), self.value.clone());
    }
}

impl FromStr for Setting {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (key, value) = text.split_once('=').ok_or("write it as KEY=VALUE")?;
        let value = value.trim().parse().unwrap_or_else(|_| Value::from(value.trim()));
        Ok(Self { key: key.trim().to_owned(), value })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Config {
        name: String,
        listen: String,
        threads: u32,
    }

    #[derive(Serialize)]
    struct Flags {
        name: Option<&'static str>,
        threads: Option<u32>,
    }

    fn load(file: &str, set: &[&str]) -> Result<Config> {
        let config = tempfile::NamedTempFile::new()?;
        std::fs::write(&config, file)?;
        let set = set.iter().map(|setting| setting.parse().unwrap()).collect();
        Sources { config: Some(config.path().into()), set, ..Sources::default() }
            .load(Table::new(), &Flags { name: None, threads: Some(2) })
    }

    #[test]
    fn flags_win_over_the_file_and_absent_flags_do_not() {
        let config = load("name = 'a'\nlisten = 'x'\nthreads = 1", &["listen=127.0.0.1:80"]).unwrap();
        assert_eq!(config, Config { name: "a".into(), listen: "127.0.0.1:80".into(), threads: 2 });
    }

    #[test]
    fn an_unknown_key_is_named_beside_the_known_ones() {
        let error = format!("{:#}", load("name = 'a'\nlisten = 'x'", &["thraeds=3"]).unwrap_err());
        assert!(["`thraeds`", "`threads`", "spelling"].iter().all(|part| error.contains(part)), "{error}");
    }
}
