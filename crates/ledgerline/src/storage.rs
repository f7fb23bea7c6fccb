//! `ledgerline storage`: keeps ledgers' entries on one disk.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;

use crate::settings::Sources;

#[derive(clap::Args, Serialize)]
pub struct Args {
    #[command(flatten)]
    #[serde(skip)]
    sources: Sources,
    /// The node's name, unique in its cluster.
    #[arg(long)]
    name: Option<String>,
    /// Where to serve brokers and other storage nodes.
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The host name by which others reach this node.
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
    /// Where to serve /ready and /metrics.
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    /// The client URLs of the etcd members.
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    etcd: Option<Vec<String>>,
    /// Where the node keeps all its data.
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Nodes that may fail together share a rack.
    #[arg(long)]
    rack: Option<String>,
}

pub fn run(args: &Args) -> Result<()> {
    Ok(::storage::run(args.sources.load(args)?)?)
}
