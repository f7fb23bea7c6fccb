//! `ledgerline storage forget`: an operator's word that a disk will never answer again.

use std::time::Duration;

use anyhow::{Result, ensure};
use ledger::StorageState;
use metadata::{cluster, seats};

use super::{Access, fetch, storage_node};

#[derive(clap::Args)]
pub struct Args {
    /// The storage node's name.
    node: String,
    #[command(flatten)]
    access: Access,
    /// Do it. Without this, only say what it would risk.
    #[arg(long)]
    yes: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let name = args.node.as_str();
    args.access.run(async |etcd| {
        let node = storage_node(&etcd, name).await?;
        let is_running = fetch(&node, "/ready", Duration::from_secs(2)).await.is_ok();
        ensure!(!is_running, "{name} is running; `storage drain` empties it without any risk");

        let (open, closed) = seats::count(&etcd, name).await?;
        let disk = node.disk;
        println!(
            "{name} (disk {disk}) has seats in {open} open and {closed} closed generations. If it is forgotten:\n\
             - The closed ones are copied again at once. That risks nothing, and happens anyway in time.\n\
             - Recoveries of the open ones stop waiting for it. If another disk has also lost or forgotten\n  \
               data, acknowledged messages that only those two held are dropped WITHOUT NOTICE.\n\
             - It cannot be undone. The node can return only with an empty data directory."
        );
        ensure!(args.yes, "nothing was changed; if the disk cannot be brought back, run this again with --yes");
        cluster::set_storage_state(&etcd, name, StorageState::Lost).await?;
        println!("{name} is forgotten.");
        Ok(())
    })
}
