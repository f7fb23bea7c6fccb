//! `ledgerline cluster`: a whole cluster, described by the manifest in one directory.

pub mod daemon;
mod down;
mod earlier;
mod gateways;
mod hand_over;
mod hosts;
mod init;
mod layout;
mod node_settings;
mod place;
mod promote;
mod racks;
mod rebuild;
mod restore;
mod selection;
mod status;
mod successor;
mod surveyed;
mod up;
mod upgrade;

use anyhow::Result;
pub use node_settings::RoleSetting;
use selection::Selection;

use crate::{context, maintenance};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write each node's configuration and the manifest, `cluster.json`. Starts nothing.
    Init(init::Args),
    /// Start the nodes in the background, and wait until they are ready.
    Up(up::Args),
    /// Show which nodes run and which are ready. Fails unless all are ready, and no shard has stopped.
    Status(status::Args),
    /// Stop the nodes. Their data stays.
    Down(Selection),
    /// Stop expecting a broker or a gateway that is gone for good.
    Retire(maintenance::retire::Args),
    /// End a rolling upgrade: let nodes use all that this build can store, and bar earlier builds for good.
    Finalize(maintenance::finalize::Args),
    /// Convert a stopped cluster's data to this build's formats. It can be interrupted and run again.
    Upgrade(upgrade::Args),
    /// Read every generation on every holder, and count the intact copies of each entry.
    Verify(maintenance::verify::Args),
    /// After etcd has restarted: go on without the storage nodes that its roll call waits for.
    SkipAbsent(maintenance::skip_absent::Args),
    /// After etcd is lost, or only an old backup is left: rebuild it from the storage nodes.
    RebuildMetadata(rebuild::Args),
    /// Fill a new cluster from a bucket's backup: after the loss of a site, after a hand-over, or as a rehearsal.
    Restore(restore::Args),
    /// After the loss of home: fill a new cluster from the far rack and the bucket, with only the last seconds lost.
    Promote(promote::Args),
    /// Stop for good, once the bucket has everything, so that another site can go on with nothing lost.
    HandOver(hand_over::Args),
    /// After more was lost, of disks or of etcd, than the cluster can survive: give up what is gone, and go on.
    AcceptLoss(maintenance::accept_loss::Args),
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Init(args) => init::run(&args),
        Command::Up(mut args) => args.selection.locate(context::reach).and_then(|()| up::run(&args)),
        Command::Status(args) => status::run(args),
        Command::Retire(args) => maintenance::retire::run(&args),
        Command::Down(mut selection) => selection.locate(context::find).and_then(|()| down::run(&selection)),
        Command::Finalize(args) => maintenance::finalize::run(&args),
        Command::Upgrade(args) => upgrade::run(&args),
        Command::Verify(args) => maintenance::verify::run(&args),
        Command::SkipAbsent(args) => maintenance::skip_absent::run(&args),
        Command::RebuildMetadata(args) => rebuild::run(&args),
        Command::Restore(args) => restore::run(&args),
        Command::Promote(args) => promote::run(&args),
        Command::HandOver(args) => hand_over::run(&args),
        Command::AcceptLoss(args) => maintenance::accept_loss::run(&args),
    }
}
