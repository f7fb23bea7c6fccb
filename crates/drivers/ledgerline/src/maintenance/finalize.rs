//! `ledgerline cluster finalize`: ends a rolling upgrade, by raising the cluster to this build's level.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use ledger::Level;
use metadata::{Client, Copies, in_force, level};

use super::{Access, CONNECT_PATIENCE};

const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// Only say whether the cluster could be finalized now, and fail if not.
    #[arg(long)]
    check: bool,
}

pub fn run(args: &Args) -> Result<()> {
    args.access.run(async |etcd| {
        let (present, newest) = (in_force::level(&etcd).await?, Level::NEWEST);
        if present == newest {
            super::ensure_founded(&etcd).await?;
            println!("The cluster is at level {newest} already, which is the highest that this build knows.");
            return Ok(());
        }
        ensure_no_obstacle(&etcd, "nothing was changed").await?;
        if args.check {
            println!("The cluster is at level {present}, and every node is ready for level {newest}.");
            return Ok(());
        }
        let barred_at = level::bar_earlier_builds(&etcd).await?;
        let unfinished = "earlier builds are barred now, but the level has not risen yet";
        tokio::time::timeout(CONNECT_PATIENCE, Copies::follow(&etcd).cover(barred_at)).await.ok().with_context(|| {
            format!("{unfinished}, because too few storage nodes have saved that; run this again once they run and have room")
        })?;
        // A node may have gone back between the first look and the bar.
        ensure_no_obstacle(&etcd, unfinished).await?;
        level::raise(&etcd).await?;
        println!("The cluster is at level {newest}. Earlier builds can no longer join it.");
        Ok(())
    })
}

async fn ensure_no_obstacle(etcd: &Client, outcome: &str) -> Result<()> {
    let members = etcd.member_names().await?;
    let mut obstacles = level::obstacles(etcd, &members).await?;
    if obstacles.is_empty() {
        level::recall_members(etcd).await?;
        let began = Instant::now();
        loop {
            obstacles = level::obstacles(etcd, &members).await?;
            if obstacles.is_empty() || began.elapsed() > ledger::LEASE {
                break;
            }
            tokio::time::sleep(POLL).await;
        }
    }
    let lines: String = obstacles.iter().map(|obstacle| format!("\n  {obstacle}")).collect();
    ensure!(
        obstacles.is_empty(),
        "{outcome}, because not every node is known to run this build:{lines}\nStart each of them with this build, and run \
         this again. A storage node that is gone for good needs `ledgerline storage forget`"
    );
    Ok(())
}
