//! Choosing the nodes that a command acts on.

use std::path::PathBuf;

use anyhow::{Context as _, Result};

use crate::context::{self, Context};
use crate::manifest::{Manifest, Node};

/// Some or all of a cluster's nodes.
#[derive(clap::Args)]
pub struct Selection {
    /// The directory that `cluster init` wrote.
    #[arg(long = "dir", value_name = "DIR")]
    given_dir: Option<PathBuf>,
    /// The same, once it has been [located](Self::locate).
    #[arg(skip)]
    pub dir: PathBuf,
    /// Node names such as `broker-0`, roles, or hosts of a `--hosts` file. All nodes if none.
    #[arg(value_name = "NODE")]
    names: Vec<String>,
}

impl Selection {
    /// Finds the directory, by one of the two ways in [`context`].
    pub fn locate(&mut self, way: fn(Context) -> Result<Context>) -> Result<()> {
        let found = way(Context { dir: self.given_dir.clone(), ..Context::default() })?.dir;
        self.dir = found
            .with_context(|| format!("name the cluster's directory with --dir, {}", context::OR_SAVE))?;
        Ok(())
    }

    pub fn given_dir(&self) -> Option<PathBuf> {
        self.given_dir.clone()
    }

    /// Whether no node was named.
    pub fn is_whole(&self) -> bool {
        self.names.is_empty()
    }

    /// Whether this node was chosen by its own name.
    pub fn names(&self, node: &Node) -> bool {
        self.names.contains(&node.name)
    }

    pub fn nodes<'a>(&self, manifest: &'a Manifest) -> Result<Vec<&'a Node>> {
        for name in &self.names {
            let known = manifest.nodes.iter().any(|node| node.answers_to(name));
            anyhow::ensure!(known, "the cluster has no node `{name}`; `cluster status` lists its nodes");
        }
        let selected =
            |node: &&Node| self.names.is_empty() || self.names.iter().any(|name| node.answers_to(name));
        Ok(manifest.nodes.iter().filter(selected).collect())
    }
}
