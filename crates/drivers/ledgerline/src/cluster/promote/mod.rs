//! `ledgerline cluster promote`: after the loss of home, a new cluster goes on from the newest [far point](backup::FarPoints).
//!
//! Nothing changes until the far rack has fallen silent and the archive has been examined. The original is then ended, and
//! the far rack's entries are copied while its brokers' [mandates](control::mandate) run out.

mod petitions;
mod reading;

use std::sync::Mutex;
use std::time::{Instant, SystemTime};

use anyhow::{Context as _, Result, ensure};
use backup::{Order, Restore};
use bucket::Bucket;
use ledger::{ClusterId, Key};

use self::petitions::{OR_RESTORE, Sponsors};
use self::reading::Reader;
use super::restore::{cluster_id, explain, summarise, wall_time};
use super::successor::{self, Successor};
use crate::waiting::Waiting;

/// Each thread compresses what it has read, and has so many generations under way.
const THREADS_MAX: usize = 32;
const GENERATIONS_AT_ONCE: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// The URL of the bucket. The new cluster's brokers must have it as their `bucket`.
    #[arg(long, value_name = "URL")]
    from: String,
    /// Whose place to take, if the bucket has the backups of several clusters.
    #[arg(long, value_name = "ID", value_parser = cluster_id)]
    cluster: Option<ClusterId>,
    #[command(flatten)]
    successor: successor::Args,
    /// The storage nodes of the far rack that are gone for good. The others may still have all that is needed.
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    lost: Vec<String>,
    /// Do it. Without this, only say which restore point would be taken.
    #[arg(long)]
    yes: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let runtime = runtime()?;
    let (bucket, successor) = (Bucket::open(&args.from.parse()?)?, Successor::find(&args.successor)?);
    let order = Order { cluster: args.cluster, promotes: true, ..Order::default() };
    let plan = || {
        let planning = Restore::plan_far(&bucket, order, wall_time(SystemTime::now()));
        runtime.block_on(Waiting::during("the bucket is being read", planning)).map_err(explain)
    };
    let (mut restore, nodes) = plan()?;
    let sponsors = Sponsors::new(restore.point.settings.id, nodes, &args.lost)?;
    let (sources, has_waited) = runtime.block_on(sponsors.await_silence())?;
    if has_waited {
        (restore, _) = plan()?;
    }
    let examining = Waiting::during("the archive is being examined", restore.examine(&bucket, 0));
    runtime
        .block_on(examining)
        .context("nothing was changed; see `ledgerline cluster restore --help` for ways round")?;
    let bytes: u64 = restore.in_far_rack.iter().map(|&key| restore.record_of(key).bytes()).sum();
    let found = format!(
        "The archive has its recent objects, and {} MB in {} generations are to be copied from the far rack.",
        bytes.div_ceil(1_000_000),
        restore.in_far_rack.len()
    );
    summarise(&restore, &found, false, Some(restore.point.settings.id));
    ensure!(args.yes, "nothing was changed; run this again with --yes");

    let buckets = successor.start_members()?;
    let (etcd, own) = runtime.block_on(successor.connect((&bucket, &args.from), &buckets))?;
    runtime.block_on(restore.end_original(&bucket, &etcd))?;
    let marked_at = Instant::now();
    let unfinished = || format!("the original has been ended. Run this again; {OR_RESTORE}");
    let waiting = Mutex::new(restore.in_far_rack.clone());
    std::thread::scope(|scope| {
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(THREADS_MAX));
        let copy = || {
            copy_all(&restore, &waiting, &Reader::new(restore.point.settings.id, &sources), &args.from, own)
        };
        let copiers = Vec::from_iter((0..threads).map(|_| scope.spawn(copy)));
        let lapsing =
            Waiting::during("the original's brokers are given time to stop", sponsors.revoke(marked_at));
        runtime.block_on(lapsing)?;
        println!("The original serves nobody now.");
        copiers.into_iter().try_for_each(|copier| copier.join().expect("a panic ends the process"))
    })
    .with_context(unfinished)?;
    let filling = Waiting::during("etcd is being filled", restore.carry_out(&bucket, &etcd));
    runtime.block_on(filling).with_context(unfinished)?;
    println!("Cluster {own} has taken its place, and needs the far rack no longer.");
    successor.start()
}

fn runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

/// Takes generations off the list until it is empty, or one fails.
fn copy_all(
    restore: &Restore,
    waiting: &Mutex<Vec<Key>>,
    reader: &Reader,
    from: &str,
    own: ClusterId,
) -> Result<()> {
    let (bucket, list) =
        (Bucket::open(&from.parse()?)?, || waiting.lock().expect("a panic ends the process"));
    let next = || list().pop();
    let copy = async |_| {
        while let Some(key) = next() {
            restore.copy_from(reader, key, &bucket, own).await.inspect_err(|_| list().clear())?;
        }
        anyhow::Ok(())
    };
    runtime()?.block_on(futures_util::future::try_join_all((0..GENERATIONS_AT_ONCE).map(copy))).map(drop)
}
