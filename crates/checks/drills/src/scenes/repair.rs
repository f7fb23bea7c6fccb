//! A storage node is lost for good, and the others copy what it held.

use anyhow::Result;
use ledger::{ClosedGeneration, ShardRecord};
use ledgerline::manifest::Role;
use metadata::kv::Store;
use metadata::{Client, key};

use crate::cluster::Cluster;
use crate::limits::with_basics;
use crate::load::{BACKLOG_MESSAGE_BYTES, Load, Traffic};
use crate::metrics::{Metrics, unevenness};
use crate::score::Figure;
use crate::stage::Stage;

const VICTIM: &str = "storage-1";
/// That is 3 TB in a quarter of an hour, on 80 nodes.
const MB_PER_SECOND_MIN: f64 = 42.0;
/// A repair here lasts only seconds.
const LOOKS_PER_SECOND: u64 = 4;

const REPAIR_BACKLOG_MB: u64 = 2000;
/// What Ledgerline's targets pull, and what BookKeeper's sources read.
const REPAIRED_BYTES: [&str; 2] = ["ledgerline_storage_pulled_bytes_total", "bookie_READ_BYTES"];

/// The run ends with a second node and every broker killed, and then reads everything back from disk.
pub fn repair(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let watched = stage.args.repair_seconds;
    let (mut cluster, mut traffic) = (Cluster::up(stage)?, Traffic::lasting(stage, watched + 15));
    traffic.options = format!(
        "--backlog-mb {REPAIR_BACKLOG_MB} --backlog-message-bytes {BACKLOG_MESSAGE_BYTES} --read-back"
    );
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(-1.0);
    let receivers = possible_receivers(&cluster)? as f64;
    load.await_event(0.0);
    cluster.kill(VICTIM)?;
    let before = cluster.metrics(Role::Storage);
    let repair = watch_repair(&cluster, &before, &load, watched);
    let pulled = cluster.metrics(Role::Storage).growth_by_node(&before, REPAIRED_BYTES[0]);
    let whole = cluster.has_all_copies()?;
    cluster.kill("storage-2")?;
    for broker in cluster.names(Role::Broker) {
        cluster.kill(&broker)?;
        cluster.start(&broker)?;
    }
    let report = load.finish()?;

    let (from, until, bytes) = repair.unwrap_or((0.0, watched as f64, 0.0));
    let (meanwhile, quiet) = (
        report.publish_p99_ms(traffic.after(from as u64..until.ceil() as u64)),
        report.publish_p99_ms(traffic.quiet()),
    );
    let figures = [
        Figure::shown("repair began after, s", from),
        Figure::shown("and copied, MB", bytes / 1e6),
        Figure::at_least(
            "at MB/s for each node that can receive",
            bytes / 1e6 / (until - from) / receivers,
            MB_PER_SECOND_MIN,
        ),
        Figure::shown("nodes that can receive", receivers),
        Figure::shown("nodes that did", pulled.iter().filter(|&&own| own > bytes / 100.0).count() as f64),
        Figure::shown("most that one copied, over the mean", unevenness(&pulled)),
        Figure::near_quiet("publish p99 meanwhile, ms", meanwhile, quiet, 1.5),
        Figure::at_least("three intact copies of all afterwards", whole.map(f64::from), 1.0),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// How many survivors lack some generation in which the victim has a seat. Other systems do not say, so all count.
fn possible_receivers(cluster: &Cluster) -> Result<usize> {
    let survivors = Vec::from_iter(cluster.names(Role::Storage).into_iter().filter(|name| name != VICTIM));
    if !cluster.is_ledgerline() {
        return Ok(survivors.len());
    }
    let url = format!("http://127.0.0.1:{}", cluster.node("meta-0").ports[0]);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (etcd, mut seatings) = (Client::connect(&[url], None).await?, Vec::<Vec<_>>::new());
        for item in etcd.list(key::SHARDS.into()).await? {
            let open = item.decode::<ShardRecord>()?.open;
            seatings
                .extend(open.map(|open| open.seats.into_iter().flatten().map(|seat| seat.node).collect()));
        }
        for item in etcd.list(key::CLOSED.into()).await? {
            seatings.push(
                item.decode::<ClosedGeneration>()?.holders().map(|holder| holder.node.clone()).collect(),
            );
        }
        seatings.retain(|nodes| nodes.iter().any(|node| node == VICTIM));
        let lacks_one = |name: &&String| seatings.iter().any(|nodes| nodes.iter().all(|node| node != *name));
        Ok(survivors.iter().filter(lacks_one).count())
    })
}

/// The seconds after the event in which all but the first and last hundredth was copied, and how many bytes that is.
pub fn watch_repair(
    cluster: &Cluster,
    before: &Metrics,
    load: &Load,
    seconds: u64,
) -> Option<(f64, f64, f64)> {
    let time_of = |look: usize| look as f64 / LOOKS_PER_SECOND as f64;
    let copied_by = |look| {
        load.await_event(time_of(look));
        let now = cluster.metrics(Role::Storage);
        REPAIRED_BYTES.iter().find_map(|series| now.growth(before, series)).unwrap_or(0.0)
    };
    let copied: Vec<f64> = (0..=(seconds * LOOKS_PER_SECOND) as usize).map(copied_by).collect();
    let total = copied.iter().copied().reduce(f64::max).filter(|&total| total > 0.0)?;
    let from = copied.iter().position(|&bytes| bytes > 0.01 * total)?.saturating_sub(1);
    let until = copied.iter().position(|&bytes| bytes >= 0.99 * total)?.max(from + 1);
    Some((time_of(from), time_of(until), copied[until] - copied[from]))
}
