//! Reading a table of settings as a typed configuration, with advice when that fails.

use anyhow::{Result, anyhow};
use serde::de::DeserializeOwned;
use toml::Table;

/// Turns a table into a node's configuration, or says what to change.
pub fn interpret<Config: DeserializeOwned>(table: Table) -> Result<Config> {
    table.try_into().map_err(|error| {
        let problem = error.to_string().split_whitespace().collect::<Vec<_>>().join(" ");
        let advice = if problem.starts_with("unknown field") {
            "Correct the key's spelling, or remove it if it is from an earlier build; docs/reference/settings.md describes every key"
        } else if problem.starts_with("missing field") {
            "Give it as a flag or as a key of the file"
        } else {
            "Correct the value"
        };
        anyhow!("{problem}. {advice}")
    })
}
