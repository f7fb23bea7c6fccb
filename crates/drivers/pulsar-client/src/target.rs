//! Which cluster to talk to: a service URL, or the `cluster.json` that holds one.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;

#[derive(Clone, clap::Args)]
#[group(multiple = false)]
pub struct Target {
    /// The service URL, such as pulsar://host:6650,other:6650
    #[arg(long)]
    pub url: Option<String>,
    /// A cluster.json, or its folder, to take the service URL from
    #[arg(long, visible_alias = "dir", value_name = "PATH")]
    pub manifest: Option<PathBuf>,
}

#[derive(Deserialize)]
pub struct Manifest {
    pub service_url: String,
    pub nodes: Vec<Node>,
    #[serde(skip)]
    pub dir: PathBuf,
}

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
}

impl Target {
    /// A bare URL gives a manifest without nodes.
    pub fn resolve(&self) -> Result<Manifest> {
        match (&self.url, &self.manifest) {
            (Some(url), _) => {
                Ok(Manifest { service_url: url.clone(), nodes: Vec::new(), dir: PathBuf::new() })
            }
            (None, Some(path)) if path.is_dir() => read(&path.join("cluster.json")),
            (None, path) => read(path.as_deref().context("name the cluster with --url or --manifest")?),
        }
    }
}

fn read(path: &Path) -> Result<Manifest> {
    let text = transport::text::read(path)
        .with_context(|| format!("cannot read {}; `ledgerline cluster init` writes it", path.display()))?;
    let manifest: Manifest =
        serde_json::from_str(&text).with_context(|| format!("{} is not a manifest", path.display()))?;
    Ok(Manifest { dir: path.canonicalize()?.with_file_name(""), ..manifest })
}
