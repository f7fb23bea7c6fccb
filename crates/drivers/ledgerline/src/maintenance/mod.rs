//! An operator's commands on a running cluster. Each only reads or writes records; the nodes do the work.

pub mod accept_loss;
mod archived;
mod audit;
mod copies;
mod copying;
pub mod drain;
mod embedded;
pub mod finalize;
pub mod forget;
mod rebuildable;
mod reliance;
pub mod retire;
pub mod skip_absent;
pub mod spread;
pub mod verify;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use ledger::{NodeName, Revision, StorageRecord, StorageState};
use metadata::founding;
use metadata::{Client, Copies};
use transport::call;
use transport::pool::Pool;

pub use self::embedded::{METADATA_FILE, is_in as is_standalone};
use crate::context::{self, Context};
use crate::manifest::{Manifest, Role};

const CONNECT_PATIENCE: Duration = Duration::from_secs(15);
/// A cluster that is well has answered by then.
const DOUBT_AFTER: Duration = Duration::from_millis(300);
const LIVENESS_PATIENCE: Duration = Duration::from_secs(10);

/// How to reach a cluster.
#[derive(clap::Args)]
#[group(multiple = false)]
pub struct Access {
    /// The directory that `cluster init` wrote.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The client URLs of the etcd members.
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    etcd: Vec<String>,
}

impl Access {
    /// The cluster that `cluster init` described in this directory.
    pub fn at(dir: PathBuf) -> Self {
        Self { dir: Some(dir), etcd: Vec::new() }
    }

    /// The cluster that the flags name, if they name one.
    pub fn flags(&self) -> Context {
        Context { dir: self.dir.clone(), etcd: self.etcd.clone(), ..Context::default() }
    }

    pub fn run<T>(&self, command: impl AsyncFnOnce(Client) -> Result<T>) -> Result<T> {
        run_at(&self.urls()?, command)
    }

    /// The storage nodes that have been declared lost.
    pub fn forgotten(&self) -> Result<Vec<NodeName>> {
        self.run(async |etcd| {
            let nodes = metadata::cluster::storage_nodes(&etcd).await?.into_iter();
            Ok(nodes.filter(|(_, node)| node.state == StorageState::Lost).map(|(name, _)| name).collect())
        })
    }

    pub fn urls(&self) -> Result<Vec<String>> {
        let Context { dir, etcd, .. } = context::reach(self.flags())?;
        if !etcd.is_empty() {
            return Ok(etcd);
        }
        let dir =
            &dir.with_context(|| format!("name the cluster with --dir or --etcd, {}", context::OR_SAVE))?;
        let members = Manifest::read(dir)?.nodes.into_iter().filter(|node| node.role == Role::Meta);
        let url = |host: Option<&str>, port| format!("http://{}:{port}", host.unwrap_or("127.0.0.1"));
        Ok(members.filter_map(|node| Some(url(node.host.as_deref(), *node.ports.first()?))).collect())
    }
}

/// The URLs of the running brokers' HTTP ports, as these members list them.
pub fn broker_urls(members: &[String]) -> Result<Vec<String>> {
    run_at(members, async |etcd| running_brokers(&etcd).await)
}

/// The same, for a command that has reached etcd already.
pub async fn running_brokers(etcd: &Client) -> Result<Vec<String>> {
    let brokers = metadata::cluster::brokers(etcd).await?;
    anyhow::ensure!(!brokers.is_empty(), "nothing was changed: this takes a broker, and none is running");
    Ok(brokers.values().map(|broker| format!("http://{}:{}", broker.host, broker.http_port)).collect())
}

/// Fails for a store that no broker would serve. It may be a blank one in a lost one's place, in which nothing looks amiss.
async fn ensure_founded(etcd: &Client) -> Result<()> {
    let is_loopback =
        |address: &str| transport::Host::with_port(address).is_ok_and(|(host, _)| host.is_loopback());
    match founding::judge(etcd, etcd.settings(), false, is_loopback).await? {
        founding::Verdict::Waiting(what) => {
            bail!("etcd holds no cluster that is served: it is waiting for {what}")
        }
        founding::Verdict::Founded | founding::Verdict::OneRack => Ok(()),
    }
}

fn run_at<T>(urls: &[String], command: impl AsyncFnOnce(Client) -> Result<T>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let etcd = tokio::select! {
            etcd = tokio::time::timeout(CONNECT_PATIENCE, Client::connect(urls, None)) => etcd.ok(),
            Some(mistake) = find_mistake(urls) => bail!(mistake),
        };
        let etcd =
            etcd.with_context(|| format!("no cluster answers at {}; is it up?", urls.join(", ")))??;
        let outcome = audit::reporting(&etcd, command(etcd.clone())).await?;
        if etcd.catalogue_written() != Revision::ABSENT {
            let copies = Copies::follow(&etcd);
            tokio::time::timeout(CONNECT_PATIENCE, copies.cover(etcd.catalogue_written()))
                .await
                .ok()
                .context(Copies::NOT_SAVED)?;
        }
        Ok(outcome)
    })
}

/// Why none of these can ever be reached as etcd's client port. If they may only be down, it says so and gives `None`.
async fn find_mistake(urls: &[String]) -> Option<String> {
    tokio::time::sleep(DOUBT_AFTER).await;
    let mut mistake = None;
    for url in urls {
        let url = transport::node_url(url).ok()?;
        let cause = match call::get(&format!("{url}/version"), CONNECT_PATIENCE).await.err()? {
            call::Error::Refused => {
                eprintln!("Nothing listens at {url}.");
                return None;
            }
            call::Error::Status(status) => {
                format!("it answers {status}. Is that etcd's client port, the first of a member's?")
            }
            error => format!("{error}. {}", error.likely_cause()?),
        };
        mistake.get_or_insert(format!("cannot reach etcd at {url}: {cause}"));
    }
    mistake
}

async fn storage_node(etcd: &Client, name: &str) -> Result<StorageRecord> {
    let mut nodes = metadata::cluster::storage_nodes(etcd).await?;
    let names = nodes.keys().map(|name| name.as_str()).collect::<Vec<_>>().join(", ");
    nodes.remove(name).with_context(|| format!("the cluster has no storage node `{name}`; it has {names}"))
}

/// Asks whether a storage node's process runs. One that is not ready yet, or that refuses us, does.
async fn check_liveness(node: &StorageRecord) -> Liveness {
    check_liveness_at(&http_address(node)).await
}

/// The same for a node of any role, by its HTTP port.
async fn check_liveness_at(address: &str) -> Liveness {
    // Only a new connection can be refused, which is what tells a dead node from a silent one.
    match call::get(&format!("http://{address}/ready"), LIVENESS_PATIENCE).await {
        Ok(_) | Err(call::Error::Status(_)) => Liveness::Answers,
        Err(call::Error::Refused) => Liveness::Stopped,
        Err(call::Error::TooLong | call::Error::Other(_)) => Liveness::Silent,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Liveness {
    Answers,
    /// Its machine says that nothing listens on its port.
    Stopped,
    /// It may be dead, frozen, or only out of this command's reach.
    Silent,
}

/// Writes names as a list in a sentence.
fn listed(names: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    names.into_iter().map(|name| name.to_string()).collect::<Vec<_>>().join(", ")
}

/// Fetches a page from a storage node's HTTP port.
async fn fetch(node: &StorageRecord, path: &str, patience: Duration) -> Result<Vec<u8>, call::Error> {
    static POOL: Pool = Pool::new();
    Ok(POOL.get(&http_address(node), path, patience).await?.into())
}

fn http_address(node: &StorageRecord) -> String {
    let host = node.address.rsplit_once(':').map_or("", |(host, _)| host);
    format!("{host}:{}", node.http_port)
}

/// While a shard is stopped for a history that etcd has lost, etcd cannot say what a node holds.
async fn ensure_no_lost_history(etcd: &Client, name: &str) -> Result<()> {
    let stopped = metadata::lineage::forks(etcd).await?.len();
    anyhow::ensure!(
        stopped == 0,
        "the metadata has gone backwards, and {stopped} shards are stopped. {name} may have THE ONLY COPY of \
         messages that etcd has forgotten, so keep its disk, and first follow the runbook MetadataWentBackwards"
    );
    Ok(())
}
