//! `ledgerline storage drain`: marks a node, and watches its seats move. They go on moving if this stops.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use ledger::StorageState;
use metadata::{Client, Error, cluster, seats};

use super::{Access, storage_node};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const STALLED_AFTER: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// The storage node's name.
    node: String,
    #[command(flatten)]
    access: Access,
    /// Put the node back into service.
    #[arg(long)]
    cancel: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let name = args.node.as_str();
    args.access.run(async |etcd| {
        let is_lost = storage_node(&etcd, name).await?.state == StorageState::Lost;
        ensure!(
            !is_lost,
            "{name} has been declared lost; start it on an empty data directory to use it again"
        );
        if args.cancel {
            cluster::set_storage_state(&etcd, name, StorageState::Active).await?;
            println!("{name} takes seats again.");
            return Ok(());
        }
        check_room(&etcd, name).await?;
        cluster::set_storage_state(&etcd, name, StorageState::Draining).await?;
        await_empty(&etcd, name).await?;
        println!("{name} is drained: no generation names it, and it can be switched off.");
        Ok(())
    })
}

async fn check_room(etcd: &Client, name: &str) -> Result<()> {
    let (nodes, present) = (cluster::storage_nodes(etcd).await?, cluster::present_nodes(etcd).await?);
    let is_active = |other: &str| nodes.get(other).is_some_and(|node| node.state == StorageState::Active);
    let others = present.iter().filter(|other| *other != name && is_active(other)).count();
    let seats = etcd.settings().replication.seats();
    ensure!(
        others >= seats,
        "a generation has {seats} seats, and only {others} other nodes are in service; add one first"
    );
    Ok(())
}

async fn await_empty(etcd: &Client, name: &str) -> Result<()> {
    let style = ProgressStyle::with_template("{prefix} {wide_bar} {pos}/{len} seats moved, {eta} left")?;
    let bar = ProgressBar::new(0).with_style(style).with_prefix(name.to_owned());
    let (mut most, mut fewest, mut moved_at) = (0, u64::MAX, Instant::now());
    while fewest > 0 {
        match seats::count(etcd, name).await {
            Ok((open, closed)) => {
                let left = (open + closed) as u64;
                most = most.max(left);
                if left < fewest {
                    (fewest, moved_at) = (left, Instant::now());
                    // The bar needs a terminal, and a script's log should show progress too.
                    if bar.is_hidden() {
                        eprintln!("{name}: {}/{most} seats moved", most - left);
                    }
                }
                bar.set_length(most);
                bar.set_position(most - left);
                if moved_at.elapsed() > STALLED_AFTER {
                    bar.suspend(|| eprintln!("{}", stalled(open, closed)));
                    moved_at = Instant::now();
                }
            }
            Err(Error::Unknown(_)) => {}
            Err(Error::Fatal(fatal)) => return Err(fatal.into()),
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    bar.finish();
    Ok(())
}

fn stalled(open: usize, closed: usize) -> String {
    format!(
        "No seat has moved for {STALLED_AFTER:?}. {open} open generations wait for their brokers to roll them, \
         and {closed} closed ones for another node with room to copy them."
    )
}
