//! `ledgerline cluster import-shards`: takes the records of stopped shards from another copy of the metadata.

use anyhow::{Context, Result, bail, ensure};
use metadata::{Client, import, limits, lineage};

use super::{Access, CONNECT_PATIENCE};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// The client URLs of the other copy of etcd. No broker or storage node may be using it.
    #[arg(long, value_name = "URL,...", value_delimiter = ',', required = true)]
    from: Vec<String>,
    /// Do it. Without this, only list what would be imported.
    #[arg(long)]
    yes: bool,
}

pub fn run(args: &Args) -> Result<()> {
    args.access.run(async |live| {
        let connecting = Client::connect(&args.from, Some(live.settings().id));
        let source = tokio::time::timeout(CONNECT_PATIENCE, connecting).await.ok();
        let source = source.with_context(|| format!("no etcd answers at {}", args.from.join(", ")))??;
        let forks = lineage::forks(&live).await?;
        if forks.is_empty() {
            println!("No shard is stopped for a history that etcd has lost.");
            return Ok(());
        }
        let mut left = 0;
        for fork in forks {
            let (shard, newest) = (fork.newest.shard, fork.newest.generation);
            if !args.yes && import::is_possible(&source, &live, shard).await? {
                println!(
                    "Shard {shard} can be brought forward to generation {newest} or later, with nothing lost."
                );
            } else if args.yes && import::import(&source, &live, shard).await? {
                println!("Shard {shard} has been brought forward.");
            } else {
                println!("Shard {shard} stays stopped: the other copy does not have all of its history.");
                left += 1;
            }
        }
        if !limits::unconfirmed(&live).await?.is_empty() {
            println!("This etcd's limits drop nothing until they are confirmed; see `ledgerline retention confirm`.");
        }
        if !args.yes {
            bail!("nothing was changed; run this again with --yes");
        }
        ensure!(
            left == 0,
            "{left} shards are still stopped; try another copy, or see `ledgerline cluster accept-loss`"
        );
        Ok(())
    })
}
