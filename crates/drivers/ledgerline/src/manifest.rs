//! `cluster.json`: enough about a cluster for any program to start it, break it and measure it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use formats::MANIFEST;
pub use records::Role;
use serde::{Deserialize, Serialize};
use transport::call;

const FILE: &str = "cluster.json";
const HTTP_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub system: String,
    /// What a Pulsar client is given.
    pub service_url: String,
    pub nodes: Vec<Node>,
}

/// The file's contents. Other programs write manifests too, and may leave the version out.
#[derive(Serialize)]
struct Versioned<'a> {
    format: u8,
    #[serde(flatten)]
    manifest: &'a Manifest,
}

impl Manifest {
    pub fn path(dir: &Path) -> PathBuf {
        dir.join(FILE)
    }

    pub fn read(dir: &Path) -> Result<Self> {
        let manifest = Self::read_even_if_moved(dir)?;
        manifest.ensure_unmoved(dir)?;
        Ok(manifest)
    }

    pub fn read_even_if_moved(dir: &Path) -> Result<Self> {
        let path = Self::path(dir);
        let text = transport::text::read(&path).with_context(|| {
            format!("cannot read {}; `ledgerline cluster init` writes it", path.display())
        })?;
        Self::decode(text.as_bytes()).with_context(|| format!("cannot read the manifest {}", path.display()))
    }

    /// Fails for a copy of a cluster that still names the original's data, since any command would act on the original.
    fn ensure_unmoved<'a>(&'a self, dir: &Path) -> Result<()> {
        for node in &self.nodes {
            // The folder of a cluster on other machines may stand anywhere, as long as it has no data.
            let settings = node
                .command
                .iter()
                .map(Path::new)
                .find(|word| node.host.is_none() && word.ends_with("config.toml"));
            let elsewhere = |named: Option<&'a Path>, name: &str| {
                let own = dir.join(&node.name).join(name).canonicalize().ok()?;
                named.filter(|named| named.canonicalize().ok() != Some(own))
            };
            if let Some(named) =
                elsewhere(node.data_dir.as_deref(), "data").or_else(|| elsewhere(settings, "config.toml"))
            {
                bail!(
                    "{} has been copied or moved: its manifest and settings still name {}. Nothing was changed; correct the \
                     paths in cluster.json and in each node's settings",
                    dir.display(),
                    named.display()
                );
            }
        }
        Ok(())
    }

    /// Replaces the file whole or not at all.
    pub fn write(&self, dir: &Path) -> Result<()> {
        Ok(durable::write(&Self::path(dir), serde_json::to_string_pretty(&self.versioned())? + "\n")?)
    }

    fn versioned(&self) -> Versioned<'_> {
        Versioned { format: MANIFEST.version, manifest: self }
    }

    fn decode(text: &[u8]) -> Result<Self> {
        let json: serde_json::Value = serde_json::from_slice(text)?;
        if let Some(found) = json["format"].as_u64() {
            MANIFEST.check(found)?;
        }
        Ok(serde_json::from_value(json)?)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    /// The machine to run it on, in a cluster of several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
    /// Runs the node in the foreground, the first time and every later time. Signals go to its
    /// whole process group.
    pub command: Vec<String>,
    /// All that the node keeps, and nothing that it needs in order to start. Brokers and gateways have none.
    pub data_dir: Option<PathBuf>,
    pub ports: Vec<u16>,
    pub ready_url: String,
    pub metrics_url: String,
}

impl Node {
    pub fn answers_to(&self, name: &str) -> bool {
        self.name == name || self.role.name() == name || self.host.as_deref() == Some(name)
    }

    pub fn is_ready(&self) -> bool {
        get(&self.ready_url).is_ok()
    }

    /// Whether something answers at the node's address, ready or not.
    pub fn answers(&self) -> bool {
        call::wait(call::send(call::Request::get(&self.ready_url), String::new(), HTTP_PATIENCE, usize::MAX))
            .is_ok()
    }

    /// What the node says that it waits for, if it answers that it is not ready; or why it cannot be asked.
    pub fn obstacle(&self) -> Option<String> {
        let asked = call::send(call::Request::get(&self.ready_url), String::new(), HTTP_PATIENCE, usize::MAX);
        let answer = match call::wait(asked) {
            Ok(answer) => Some(answer).filter(|answer| !answer.status().is_success())?,
            Err(error) => return error.likely_cause().map(|cause| format!("out of reach: {error}. {cause}")),
        };
        Some(String::from_utf8_lossy(answer.body()).trim().to_owned())
    }

    /// The node's metrics, in Prometheus's text format.
    pub fn metrics(&self) -> Result<String> {
        get(&self.metrics_url)
    }
}

/// The page at a URL, if it answers with success.
pub fn get(url: &str) -> Result<String> {
    Ok(String::from_utf8(call::wait(call::get(url, HTTP_PATIENCE))?.into())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_manifest() {
        let mut golden = golden::Golden::new(MANIFEST, "file");
        golden.json::<Manifest>(
            |manifest| serde_json::to_string(&manifest.versioned()).unwrap(),
            |json| Manifest::decode(json.as_bytes()).unwrap(),
        );
        golden.check();
    }

    #[test]
    fn a_manifest_of_another_version_is_refused_by_name() {
        let refusal = Manifest::decode(br#"{"format": 3}"#).err().unwrap().to_string();
        assert!(refusal.contains("manifest format 3, and this build reads format 2"), "{refusal}");
    }
}
