//! Slowing storage nodes' disks down, with the shim that `tests/cases/build` makes.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};

use crate::cluster::Cluster;
use crate::stage::Stage;

const SHIM: &str = "target/cases/disk.so";

pub struct SlowDisks {
    fault: PathBuf,
    hits: PathBuf,
}

impl SlowDisks {
    /// Takes effect when the nodes are next started. Their disks are not slow yet.
    pub fn fit(stage: &Stage<'_>, cluster: &mut Cluster, nodes: &[impl AsRef<str>]) -> Result<Self> {
        let (fault, hits) = (stage.dir.join("disk-fault"), stage.dir.join("syncs-delayed"));
        let shim = std::path::absolute(SHIM)?;
        for name in nodes {
            cluster.set_environment(
                name.as_ref(),
                &[("LD_PRELOAD", &shim), ("DISK_FAULT", &fault), ("DISK_HITS", &hits)],
            );
        }
        Ok(Self { fault, hits })
    }

    pub fn delay_syncs(&self, millis: u64) -> Result<()> {
        Ok(fs::write(&self.fault, millis.to_string())?)
    }

    /// Each node's journal takes so much.
    pub fn limit_journals(&self, bytes_per_second: f64) -> Result<()> {
        Ok(fs::write(&self.fault, format!("{bytes_per_second:.0}B"))?)
    }

    pub fn check_effect(&self) -> Result<()> {
        ensure!(self.hits.exists(), "no sync was delayed; `tests/cases/build` makes {SHIM}");
        Ok(())
    }
}
