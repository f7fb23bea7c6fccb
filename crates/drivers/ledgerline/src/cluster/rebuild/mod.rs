//! `ledgerline cluster rebuild-metadata`: fills a new etcd from what the storage nodes hold.
//!
//! The work is in [`metadata::rebuild`]. On separate machines the operator starts the processes that it needs. For a
//! cluster on this machine, [`local`] does.

mod local;
mod nodes;
mod steps;
mod summary;

use anyhow::{Result, bail, ensure};
use metadata::rebuild;

use self::nodes::Nodes;
pub use self::nodes::ask;
pub use self::steps::{Args, ETCD_PATIENCE, connect};
use self::steps::{agree_on_plan, block_on};
use crate::context::{self, Context};
use crate::maintenance::{Access, is_standalone};
use crate::manifest::{Manifest, Role};
use crate::waiting::Waiting;

pub fn run(args: &Args) -> Result<()> {
    let Context { dir, etcd, .. } =
        context::reach(Context { dir: args.dir.clone(), etcd: args.etcd.clone(), ..Context::default() })?;
    ensure!(
        !dir.as_deref().is_some_and(is_standalone),
        "standalone has no etcd: its metadata lies on the same disk as its messages, and cannot be rebuilt"
    );
    // etcd would hang up on any other, and be taken for lost.
    ensure!(
        transport::credentials::installed().is_none_or(|own| own.certificates().is_node()),
        "these credentials have no node's certificate. Nothing was changed; set LEDGERLINE_CREDENTIALS to a host's folder"
    );
    let nodes = match (&dir, &args.storage[..]) {
        (Some(dir), []) => {
            let manifest = Manifest::read(dir)?;
            if manifest.nodes.iter().all(|node| node.host == manifest.nodes[0].host) {
                return local::run(args, dir, &manifest);
            }
            Nodes::of_manifest(manifest.nodes.iter().filter(|node| node.role == Role::Storage))
        }
        (None, []) => bail!("name the cluster with --dir, or with --etcd and --storage"),
        (_, urls) => Nodes::at(urls)?,
    };
    let urls = match dir.filter(|_| etcd.is_empty()) {
        Some(dir) => Access::at(dir).urls()?,
        None => etcd,
    };
    ensure!(!urls.is_empty(), "name the new etcd with --etcd");
    block_on(rebuild_remote(args, &urls, nodes))
}

async fn rebuild_remote(args: &Args, urls: &[String], mut nodes: Nodes) -> Result<()> {
    let (etcd, target) = connect(urls, ETCD_PATIENCE).await?;
    if target.is_rebuilt && metadata::lineage::forks(&etcd).await?.is_empty() {
        println!(
            "This etcd has been rebuilt already. If it is an old backup, start its members on empty directories first."
        );
        return Ok(());
    }
    if let Some(cluster) = target.cluster.filter(|_| target.is_used) {
        bail!(rebuild::Failure::InUse(cluster));
    }
    let plan = agree_on_plan(args, &mut nodes).await?;
    Waiting::during("etcd is being filled", plan.write(&etcd, &nodes)).await?;
    println!(
        "The metadata is rebuilt, and the storage nodes join by themselves. Start the brokers, and run `ledgerline cluster verify`."
    );
    Ok(())
}
