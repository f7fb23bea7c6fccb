//! `ledgerline broker`: serves Pulsar clients, and keeps nothing on disk.

use std::net::SocketAddr;

use anyhow::Result;
use serde::Serialize;

use crate::settings::Sources;

#[derive(clap::Args, Serialize)]
pub struct Args {
    #[command(flatten)]
    #[serde(skip)]
    sources: Sources,
    /// Where to serve clients. Thread i listens on this port plus i.
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// One more address, through which a client reaches the whole cluster.
    #[arg(long, value_name = "IP:PORT")]
    door: Option<SocketAddr>,
    /// The client URLs of the etcd members.
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    etcd: Option<Vec<String>>,
    /// How many threads serve shards.
    #[arg(long, value_name = "N")]
    threads: Option<u16>,
}

pub fn run(args: &Args) -> Result<()> {
    crate::process::return_large_buffers_at_once();
    crate::warm_memory::keep()?;
    Ok(::broker::run(args.sources.load(defaults(), args)?)?)
}

pub fn defaults() -> toml::Table {
    toml::toml! {
        listen = "127.0.0.1:6650"
        http = "127.0.0.1:8080"
        advertise = "127.0.0.1"
        etcd = ["http://127.0.0.1:2379"]
    }
}
