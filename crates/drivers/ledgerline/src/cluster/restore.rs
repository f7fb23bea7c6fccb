//! `ledgerline cluster restore`: fills a new cluster's etcd from a restore point in a bucket. The work is in [`backup`].

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use backup::{EXAMINED_BYTES, Findings, Order, Restore};
use bucket::Bucket;
use ledger::{ClusterId, WallTime};
use metadata::backup::Vacancy;
use metadata::kv::Store;

use super::rebuild::{ETCD_PATIENCE, connect};
use super::up;
use crate::context::{self, Context};
use crate::maintenance::{Access, is_standalone};
use crate::manifest::{Manifest, Role};
use crate::waiting::Waiting;

#[derive(clap::Args)]
pub struct Args {
    /// The URL of the bucket. The new cluster's brokers must have it as their `bucket`.
    #[arg(long, value_name = "URL")]
    from: String,
    /// Take the last restore point before this time, such as 2026-03-01T12:00:00Z, or this long ago, such as 2h [default: the newest]
    #[arg(long, value_name = "TIME", value_parser = time)]
    at: Option<WallTime>,
    /// Whose backup to take, if the bucket has those of several clusters.
    #[arg(long, value_name = "ID", value_parser = cluster_id)]
    cluster: Option<ClusterId>,
    /// Take the original's place: its brokers stop for good. Without this, the original goes on unharmed.
    #[arg(long)]
    promote: bool,
    /// Take the place of this cluster too, which has been promoted before.
    #[arg(long, value_name = "ID", value_parser = cluster_id, requires = "promote")]
    instead_of: Option<ClusterId>,
    /// The directory that `cluster init` wrote for the new cluster. If all its nodes are on this machine, they are started for you.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The client URLs of the new cluster's etcd members. Start its brokers only afterwards.
    #[arg(long, value_name = "URL,...", value_delimiter = ',', conflicts_with = "dir")]
    etcd: Vec<String>,
    /// Read the whole archive first, which takes as long as to download it. Otherwise the brokers' scrub vouches for what is old.
    #[arg(long, conflicts_with = "even_if_data_is_lost")]
    read_everything: bool,
    /// Do not examine the archive. Readers wait for messages that it lacks, until `cluster accept-loss`.
    #[arg(long)]
    even_if_data_is_lost: bool,
    /// Do it. Without this, only say what would be restored.
    #[arg(long)]
    yes: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let bucket = Bucket::open(&args.from.parse()?)?;
    let order =
        Order { cluster: args.cluster, at: args.at, promotes: args.promote, instead_of: args.instead_of };
    let planning = Restore::plan(&bucket, order, wall_time(SystemTime::now()));
    let restore = runtime.block_on(Waiting::during("the bucket is being read", planning)).map_err(explain)?;
    let bytes_max = if args.read_everything { u64::MAX } else { EXAMINED_BYTES };
    let examine = || {
        let examining = restore.examine(&bucket, bytes_max);
        runtime.block_on(Waiting::during("the archive is being examined", examining)).map_err(explain_hole)
    };
    let findings = (!args.even_if_data_is_lost).then(examine).transpose()?;
    summarise(&restore, findings, args);
    if runtime.block_on(pack::copies::is_noticed(&bucket, restore.point.settings.id))? {
        println!(
            "WARNING: a copy of that cluster has used the bucket too, and this restore point may be the copy's."
        );
    }
    ensure!(args.yes, "nothing was changed; run this again with --yes");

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
    let mut brokers_buckets = BTreeMap::new();
    if let Some((dir, manifest)) = &local {
        for broker in manifest.nodes.iter().filter(|node| node.role == Role::Broker) {
            let settings: toml::Table =
                transport::text::read(&dir.join(&broker.name).join("config.toml"))?.parse()?;
            let url = std::env::var("LEDGERLINE_BUCKET")
                .ok()
                .or_else(|| Some(settings.get("bucket")?.as_str()?.into()));
            let url = url.with_context(|| format!("{} has no `bucket`, so it could read nothing; give `cluster init` --set broker:bucket=URL", broker.name))?;
            brokers_buckets.insert(url, &broker.name);
        }
        up::start(dir, &Vec::from_iter(manifest.nodes.iter().filter(|node| node.role == Role::Meta)))?;
    }
    let own = runtime.block_on(async {
        let (etcd, _) = connect(&urls, ETCD_PATIENCE).await?;
        let own = Vacancy::read(&etcd).await?.settings.id;
        for (url, broker) in brokers_buckets.iter().filter(|(url, _)| **url != args.from) {
            ensure_same(&bucket, url, own).await.with_context(|| {
                format!(
                    "the `bucket` of {broker}, {url}, must be the one that --from names; nothing was restored"
                )
            })?;
        }
        let restore = if args.even_if_data_is_lost {
            restore
        } else {
            catch_up(restore, &bucket, &etcd, bytes_max).await?
        };
        Waiting::during("etcd is being filled", restore.carry_out(&bucket, &etcd)).await?;
        anyhow::Ok(own)
    })?;
    println!("The backup is restored, as cluster {own}.");
    if !args.promote {
        println!("The original deletes nothing from the bucket until you remove the folder {own} there.");
    }
    match local {
        Some((dir, manifest)) => {
            up::start(&dir, &Vec::from_iter(&manifest.nodes))
                .context("start it with `ledgerline cluster up`")?;
            println!("Service URL: {}", manifest.service_url);
        }
        None => println!("Start its storage nodes and its brokers."),
    }
    Ok(())
}

async fn catch_up(restore: Restore, bucket: &Bucket, etcd: &impl Store, bytes_max: u64) -> Result<Restore> {
    let examined = restore.point.time;
    let catching_up = restore.catch_up(bucket, etcd, wall_time(SystemTime::now()), bytes_max);
    let (newest, findings) = match Waiting::during("what came meanwhile is being read", catching_up).await {
        Err(backup::Error::Bucket(cause)) if cause.is_damage() => bail!(
            "{cause}. The original may have been stopped already. Bring it back, or run this again with --at {}",
            shown(examined)
        ),
        outcome => outcome?,
    };
    if newest.point.time != examined {
        println!(
            "The original went on meanwhile, so its restore point of {} is taken.",
            shown(newest.point.time)
        );
        if !findings.has_read_all() {
            println!("What is new in that one was examined in the same way.\n{findings}");
        }
    }
    Ok(newest)
}

/// Two URLs may lead to one bucket, with other keys or by another endpoint. So this writes by one, and reads by the other.
async fn ensure_same(bucket: &Bucket, other_url: &str, own: ClusterId) -> Result<()> {
    let number = pack::identity::establish(bucket, own, rand::random()).await?;
    match pack::identity::confirm(&Bucket::open(&other_url.parse()?)?, own, number).await {
        Err(pack::Error::OtherBucket(..)) => Err(anyhow!("it is another")),
        outcome => Ok(outcome?),
    }
}

fn summarise(restore: &Restore, findings: Option<Findings>, args: &Args) {
    let ([namespaces, topics, schemas], settings) = (restore.image.counts(), restore.point.settings);
    println!(
        "Cluster {} has a restore point of {}: {} shards, {namespaces} namespaces, {topics} topics and {schemas} schemas.",
        settings.id,
        shown(restore.point.time),
        settings.shards,
    );
    match findings {
        Some(findings) => println!("{findings}"),
        None => println!("Whether the bucket has its messages has not been checked."),
    }
    if restore.is_whole() && !findings.is_some_and(|findings| findings.has_read_all()) {
        println!("It was handed over then, so nothing came later.");
    } else if restore.is_whole() {
        println!("It was handed over then, so nothing is lost.");
    } else {
        println!(
            "Later messages, acks and changes are left out, and transactions that were open then abort."
        );
        println!("Limits will drop nothing until they are confirmed; see `ledgerline retention confirm`.");
    }
    println!(
        "Message IDs skip ahead, which they can then do {} more times.",
        restore.image.first_free.skips_left()
    );
    if args.promote {
        println!("The brokers of cluster {} will stop for good.", args.instead_of.unwrap_or(settings.id));
    }
}

fn explain(error: backup::Error) -> anyhow::Error {
    match &error {
        backup::Error::TooEarly(oldest) => anyhow!("{error}; the oldest is of {}", shown(*oldest)),
        backup::Error::SeveralClusters(all) => {
            let lines = all.iter().map(|&(cluster, newest, is_rehearsal)| {
                let kind = if is_rehearsal { ", a rehearsal" } else { "" };
                format!("\n  {cluster}{kind}, last backed up at {}", shown(newest))
            });
            anyhow!("{error}:{}", String::from_iter(lines))
        }
        backup::Error::Bucket(pack::Error::Missing(_) | pack::Error::Damaged(_)) => {
            anyhow!("{error}; bring it back, or choose an earlier restore point with --at")
        }
        _ => error.into(),
    }
}

fn explain_hole(error: backup::Error) -> anyhow::Error {
    match &error {
        backup::Error::Bucket(cause) if cause.is_damage() => anyhow!(
            "{error}, and nothing was changed. Bring it back, or choose another restore point with --at. To go on without \
             its messages, add --even-if-data-is-lost, and then run `ledgerline cluster accept-loss --bucket URL`"
        ),
        _ => error.into(),
    }
}

pub fn shown(time: WallTime) -> impl std::fmt::Display {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time.0))
}

fn wall_time(time: SystemTime) -> WallTime {
    WallTime(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}

fn time(text: &str) -> Result<WallTime, &'static str> {
    let ago = || humantime::parse_duration(text).ok().and_then(|age| SystemTime::now().checked_sub(age));
    let time = humantime::parse_rfc3339(text).ok().or_else(ago);
    time.map(wall_time).ok_or("write a time in UTC, such as 2026-03-01T12:00:00Z, or an age, such as 2h")
}

fn cluster_id(text: &str) -> Result<ClusterId, &'static str> {
    u64::from_str_radix(text, 16).map(ClusterId).map_err(|_| "a cluster's ID is 16 hexadecimal digits")
}
