//! `ledgerline storage`: keeps ledgers' entries on one disk.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;

use crate::maintenance::{drain, forget};
use crate::settings::Sources;

#[derive(clap::Args, Serialize)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    #[serde(skip)]
    command: Option<Command>,
    #[command(flatten)]
    #[serde(skip)]
    sources: Sources,
    /// Where to serve brokers and other storage nodes.
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The client URLs of the etcd members.
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    etcd: Option<Vec<String>>,
    /// Where the node keeps all its data.
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Nodes that may fail together share a rack.
    #[arg(long)]
    rack: Option<String>,
    /// If etcd does not hold this node's cluster, wait for `cluster rebuild-metadata`, and then serve as usual.
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    await_rebuild: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Move everything off a node, so that it can be switched off.
    Drain(drain::Args),
    /// Declare a dead node's disk lost for good.
    Forget(forget::Args),
}

pub fn run(args: &Args) -> Result<()> {
    match &args.command {
        Some(Command::Drain(args)) => drain::run(args),
        Some(Command::Forget(args)) => forget::run(args),
        None => {
            let config: storage_node::Config = args.sources.load(defaults(), args)?;
            if let Some(bytes_max) = config.lavish_bytes_max() {
                crate::warm_memory::keep_below(Some(bytes_max))?;
            } else {
                crate::process::use_memory_sparingly();
            }
            Ok(storage_node::run(config)?)
        }
    }
}

pub fn defaults() -> toml::Table {
    toml::toml! {
        listen = "127.0.0.1:3181"
        http = "127.0.0.1:8000"
        advertise = "127.0.0.1"
        etcd = ["http://127.0.0.1:2379"]
    }
}
