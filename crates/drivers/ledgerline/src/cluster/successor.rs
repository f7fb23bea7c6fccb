//! The new cluster that a restore or a promotion fills.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, anyhow, ensure};
use bucket::Bucket;
use ledger::ClusterId;
use metadata::Endpoints;
use metadata::backup::Vacancy;

use super::daemon::Daemon;
use super::rebuild::{ETCD_PATIENCE, connect};
use super::up;
use crate::context::{self, Context};
use crate::maintenance::{Access, is_standalone};
use crate::manifest::{Manifest, Node, Role};

#[derive(clap::Args)]
#[group(id = "successor")]
pub struct Args {
    /// The directory that `cluster init` wrote for the new cluster. If all its nodes are on this machine, they are started for you.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The client URLs of the new cluster's etcd members. Start its brokers only afterwards.
    #[arg(long, value_name = "URL,...", value_delimiter = ',', conflicts_with = "dir")]
    etcd: Vec<String>,
}

pub struct Successor {
    urls: Vec<String>,
    /// Present if all its nodes are on this machine.
    local: Option<(PathBuf, Manifest)>,
}

impl Successor {
    /// It also installs the credentials with which nodes are called.
    pub fn find(args: &Args) -> Result<Self> {
        let flags = Context { dir: args.dir.clone(), etcd: args.etcd.clone(), ..Context::default() };
        let Context { dir, etcd, .. } = context::reach(flags)?;
        ensure!(
            !dir.as_deref().is_some_and(is_standalone),
            "restore into a cluster that `cluster init` has made"
        );
        let urls = match &dir {
            Some(dir) if etcd.is_empty() => Access::at(dir.clone()).urls()?,
            _ => etcd,
        };
        ensure!(!urls.is_empty(), "name the new cluster with --dir or --etcd");
        let manifest = dir.as_deref().map(Manifest::read).transpose()?;
        let local =
            dir.zip(manifest).filter(|(_, all)| all.nodes.iter().all(|node| node.host == all.nodes[0].host));
        Ok(Self { urls, local })
    }

    /// Starts its members if they are on this machine. Returns each `bucket` of its brokers there, with one that has it.
    pub fn start_members(&self) -> Result<BTreeMap<String, String>> {
        let mut buckets = BTreeMap::new();
        let Some((dir, manifest)) = &self.local else { return Ok(buckets) };
        for broker in manifest.nodes.iter().filter(|node| node.role == Role::Broker) {
            let settings: toml::Table =
                transport::text::read(&dir.join(&broker.name).join("config.toml"))?.parse()?;
            let url = std::env::var("LEDGERLINE_BUCKET")
                .ok()
                .or_else(|| Some(settings.get("bucket")?.as_str()?.into()));
            let url = url.with_context(|| format!("{} has no `bucket`, so it could read nothing; give `cluster init` --set broker:bucket=URL", broker.name))?;
            buckets.insert(url, broker.name.clone());
        }
        start_the_rest(dir, manifest.nodes.iter().filter(|node| node.role == Role::Meta))?;
        Ok(buckets)
    }

    /// Fails unless its etcd is vacant, and its `brokers_buckets` all lead to the bucket at the URL `from`.
    pub async fn connect(
        &self,
        (bucket, from): (&Bucket, &str),
        brokers_buckets: &BTreeMap<String, String>,
    ) -> Result<(Endpoints, ClusterId)> {
        let (etcd, _) = connect(&self.urls, ETCD_PATIENCE).await?;
        let own = Vacancy::read(&etcd).await?.settings.id;
        for (url, broker) in brokers_buckets.iter().filter(|(url, _)| *url != from) {
            ensure_same(bucket, url, own).await.with_context(|| {
                format!(
                    "the `bucket` of {broker}, {url}, must be the one that --from names; nothing was restored"
                )
            })?;
        }
        Ok((etcd, own))
    }

    /// Starts the rest of it, or tells the operator to.
    pub fn start(&self) -> Result<()> {
        match &self.local {
            Some((dir, manifest)) => {
                start_the_rest(dir, manifest.nodes.iter().filter(|node| node.role != Role::Meta)).context(
                    "the new cluster has all its data, so do not run this again; start it with `ledgerline cluster up`",
                )?;
                println!("Service URL: {}", manifest.service_url);
            }
            None => println!("Start its storage nodes and its brokers."),
        }
        Ok(())
    }
}

/// A standby's nodes may have been started by hand or by systemd, and then have no pid file.
fn start_the_rest<'a>(dir: &Path, nodes: impl Iterator<Item = &'a Node>) -> Result<()> {
    let (running, rest): (Vec<_>, Vec<_>) =
        nodes.partition(|node| Daemon::new(dir, node).pid().is_none() && node.answers());
    for node in running {
        println!("{} answers at {} already, and is left as it is", node.name, node.ready_url);
    }
    up::start(dir, &rest)
}

/// Two URLs may lead to one bucket, with other keys or by another endpoint. So this writes by one, and reads by the other.
async fn ensure_same(bucket: &Bucket, other_url: &str, own: ClusterId) -> Result<()> {
    let number = pack::identity::establish(bucket, own, rand::random()).await?;
    match pack::identity::confirm(&Bucket::open(&other_url.parse()?)?, own, number).await {
        Err(pack::Error::OtherBucket(..)) => Err(anyhow!("it is another")),
        outcome => Ok(outcome?),
    }
}
