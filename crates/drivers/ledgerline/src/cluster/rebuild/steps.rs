//! The arguments and the steps that a local rebuild shares with one on separate machines.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use ledger::NodeName;
use metadata::Endpoints;
use metadata::rebuild::{self, Plan, Target};

use super::nodes::{Nodes, POLL};
use super::summary;
use crate::waiting::Waiting;

/// How long members that have just been started get to form a quorum.
pub const ETCD_PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// The directory that `cluster init` wrote. If all its nodes are on this machine, they are stopped and started for you.
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The client URLs of the etcd members, which have been started on empty directories.
    #[arg(long, value_name = "URL,...", value_delimiter = ',', conflicts_with = "dir")]
    pub etcd: Vec<String>,
    /// The HTTP URL of every storage node that is left. Each has been started with --await-rebuild.
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    pub storage: Vec<String>,
    /// The storage nodes, or the rack, whose disks are gone for good. They are forgotten.
    #[arg(long, value_name = "NODE|RACK,...", value_delimiter = ',')]
    pub lost: Vec<NodeName>,
    /// Do it. Without this, only say what would be done.
    #[arg(long)]
    pub yes: bool,
    /// Go on although so many disks are lost or damaged that something acknowledged may be missing.
    #[arg(long)]
    even_if_data_is_lost: bool,
}

/// Says what a rebuild would do, and fails unless the operator has consented to that.
pub async fn agree_on_plan(args: &Args, nodes: &mut Nodes) -> Result<Plan> {
    let planning = async {
        let overviews = nodes.call_roll().await?;
        anyhow::Ok(rebuild::plan(&*nodes, overviews, &args.lost, rand::random()).await?)
    };
    let plan = Waiting::during("the storage nodes are reading their disks", planning).await?;
    summary::print(&plan);
    ensure!(
        plan.doubts().next().is_none() || args.even_if_data_is_lost,
        "nothing was changed. Bring back a missing disk, or run this again with --even-if-data-is-lost"
    );
    ensure!(args.yes, "nothing was changed; run this again with --yes");
    Ok(plan)
}

pub async fn connect(urls: &[String], patience: Duration) -> Result<(Endpoints, Target)> {
    let etcd = Endpoints::new(urls).await?;
    let reading = async {
        loop {
            match Target::read(&etcd).await {
                Err(metadata::Error::Unknown(_)) => tokio::time::sleep(POLL).await,
                outcome => return outcome,
            }
        }
    };
    let target =
        tokio::time::timeout(patience, Waiting::during("etcd does not answer yet", reading)).await.ok();
    let target = target.with_context(|| {
        format!("no etcd answers at {}; start all its members, on empty directories", urls.join(", "))
    })?;
    Ok((etcd.patient(), target?))
}

pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}
