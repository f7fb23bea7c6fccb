//! `ledgerline cluster restore`: fills a new cluster's etcd from a restore point in a bucket. The work is in [`backup`].

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow, bail, ensure};
use backup::{EXAMINED_BYTES, Order, Restore};
use bucket::Bucket;
use ledger::{ClusterId, WallTime};
use metadata::kv::Store;

use super::successor::{self, Successor};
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
    #[command(flatten)]
    successor: successor::Args,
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
    let found = findings
        .map_or("Whether the bucket has its messages has not been checked.".into(), |it| it.to_string());
    let ends = args.promote.then(|| args.instead_of.unwrap_or(restore.point.settings.id));
    summarise(&restore, &found, findings.is_some_and(|findings| findings.has_read_all()), ends);
    if runtime.block_on(pack::copies::is_noticed(&bucket, restore.point.settings.id))? {
        println!(
            "WARNING: a copy of that cluster has used the bucket too, and this restore point may be the copy's."
        );
    }
    ensure!(args.yes, "nothing was changed; run this again with --yes");

    let successor = Successor::find(&args.successor)?;
    let buckets = successor.start_members()?;
    let own = runtime.block_on(async {
        let (etcd, own) = successor.connect((&bucket, &args.from), &buckets).await?;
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
    successor.start()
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

/// Says what has been `found` in the archive, whether it `has_read_all` of that, and which cluster it `ends`.
pub fn summarise(restore: &Restore, found: &str, has_read_all: bool, ends: Option<ClusterId>) {
    let ([namespaces, topics, schemas], settings) = (restore.image.counts(), restore.point.settings);
    println!(
        "Cluster {} has a restore point of {}: {} shards, {namespaces} namespaces, {topics} topics and {schemas} schemas.",
        settings.id,
        shown(restore.point.time),
        settings.shards,
    );
    println!("{found}");
    if restore.is_whole() && !has_read_all {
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
    if let Some(ended) = ends {
        println!("The brokers of cluster {ended} will stop for good.");
    }
}

pub fn explain(error: backup::Error) -> anyhow::Error {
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

pub fn wall_time(time: SystemTime) -> WallTime {
    WallTime(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}

fn time(text: &str) -> Result<WallTime, &'static str> {
    let ago = || humantime::parse_duration(text).ok().and_then(|age| SystemTime::now().checked_sub(age));
    let time = humantime::parse_rfc3339(text).ok().or_else(ago);
    time.map(wall_time).ok_or("write a time in UTC, such as 2026-03-01T12:00:00Z, or an age, such as 2h")
}

pub fn cluster_id(text: &str) -> Result<ClusterId, &'static str> {
    u64::from_str_radix(text, 16).map(ClusterId).map_err(|_| "a cluster's ID is 16 hexadecimal digits")
}
