//! `ledgerline meta`: runs one member of the metadata store.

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
    /// Where to serve brokers and storage nodes.
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where to serve the other members. The key `members` gives each one's name with the URL of its --http port.
    #[arg(long, value_name = "IP:PORT")]
    peer_listen: Option<SocketAddr>,
    /// Where etcd keeps its data.
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// When members are gone for good: the value that a waiting member suggests. It may lose metadata.
    ///
    /// trust-disk@..: this disk is not an old copy, so vote without hearing from all the others.
    /// alone@..: the other disks are lost, so carry on from this one. Either is good for one start only.
    #[arg(long, value_name = "WAY@TERM.INDEX")]
    recover: Option<String>,
    /// Serve a copy of one member's directory as a store of its own, for a rehearsal.
    ///
    /// It reaches no member. The directory can never be a member's again, so keep the original.
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    copy: bool,
    // It lets this build open an earlier one's data. Turn it on once, when a member refuses its directory and names
    // this flag.
    /// Convert what an earlier build has stored, move to the newest etcd that is installed, and serve as usual.
    ///
    /// Stop every node first, and give it to each member.
    ///
    /// It is off by default because the earlier build cannot run afterwards; see journal/upgrade-to-format-3.md.
    #[arg(long)]
    #[serde(skip)]
    upgrade: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let config: etcd_supervisor::Config = args.sources.load(defaults(), args)?;
    if args.upgrade {
        etcd_supervisor::check_upgrade(&config)?;
        upgrade::member_directory(&config.data_dir)?;
    }
    let convert: etcd_supervisor::Upgrade = |store, progress| Box::pin(upgrade::records(store, progress));
    Ok(etcd_supervisor::run(config, args.upgrade.then_some(convert))?)
}

pub fn defaults() -> toml::Table {
    toml::toml! {
        listen = "127.0.0.1:2379"
        peer_listen = "127.0.0.1:2380"
        http = "127.0.0.1:2381"
    }
}
