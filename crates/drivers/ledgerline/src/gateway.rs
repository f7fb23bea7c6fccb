//! `ledgerline gateway`: gives clients one address, and gets them off a broker that has died in silence.

use std::net::SocketAddr;

use anyhow::Result;
use serde::Serialize;

use crate::settings::Sources;

#[derive(clap::Args, Serialize)]
pub struct Args {
    #[command(flatten)]
    #[serde(skip)]
    sources: Sources,
    /// The address of the service URL. The ports that follow it lead to the brokers' threads.
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The client URLs of the etcd members.
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    etcd: Option<Vec<String>>,
}

pub fn run(args: &Args) -> Result<()> {
    Ok(::gateway::run(args.sources.load(defaults(), args)?)?)
}

pub fn defaults() -> toml::Table {
    toml::toml! {
        listen = "127.0.0.1:6650"
        http = "127.0.0.1:8001"
        advertise = "127.0.0.1"
        etcd = ["http://127.0.0.1:2379"]
    }
}
