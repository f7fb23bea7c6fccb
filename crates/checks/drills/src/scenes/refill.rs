//! How fast copies are made anew for a whole zone, and beside a slow disk, and how soon new nodes are used.

use std::fs;

use anyhow::{Context, Result};
use ledgerline::manifest::Role;

use super::repair::watch_repair;
use crate::cluster::Cluster;
use crate::limits::with_basics;
use crate::load::{BACKLOG_MESSAGE_BYTES, Load, Traffic};
use crate::metrics::unevenness;
use crate::score::Figure;
use crate::slow_disks::SlowDisks;
use crate::stage::Stage;

const WATCHED_SECONDS: u64 = 30;
const PULLED_BYTES: &str = "ledgerline_storage_pulled_bytes_total";

fn with_backlog(stage: &Stage<'_>, megabytes: u64) -> Traffic {
    let options = format!("--backlog-mb {megabytes} --backlog-message-bytes {BACKLOG_MESSAGE_BYTES}");
    Traffic { options, ..Traffic::lasting(stage, WATCHED_SECONDS + 5) }
}

/// Its four storage nodes come back one after the other, each with an empty disk.
pub fn zone_returns_empty(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let mut cluster = Cluster::lay_out_with(stage, 3, 12, "--racks 3 --threads 4")?;
    cluster.start_all_but(&[])?;
    let (traffic, zone) =
        (with_backlog(stage, 800), Vec::from_iter(cluster.names(Role::Storage).into_iter().step_by(3)));
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(-4.0);
    for name in &zone {
        cluster.kill(name)?;
        fs::remove_dir_all(cluster.node(name).data_dir.as_ref().context("a storage node has data")?)?;
    }
    let before = cluster.metrics(Role::Storage);
    for (turn, name) in zone.iter().rev().enumerate() {
        load.await_event(0.2 * turn as f64 - 0.6);
        cluster.start(name)?;
    }
    let (from, until, bytes) =
        watch_repair(&cluster, &before, &load, WATCHED_SECONDS).unwrap_or((0.0, 1.0, 0.0));
    let after = cluster.metrics(Role::Storage);
    let pulled = Vec::from_iter(zone.iter().filter_map(|name| after.of(name, PULLED_BYTES)));
    let whole = cluster.has_all_copies()?;
    let report = load.finish()?;
    let figures = [
        Figure::shown("the refill began after, s", from),
        Figure::shown("and copied, MB", bytes / 1e6),
        Figure::at_least(
            "at MB/s for each of the zone's nodes",
            bytes / 1e6 / (until - from) / zone.len() as f64,
            30.0,
        ),
        Figure::shown("most that one copied, over the mean", unevenness(&pulled)),
        Figure::shown(
            "publish p99 meanwhile, ms",
            report.publish_p99_ms(traffic.after(from as u64..until.ceil() as u64)),
        ),
        Figure::at_least("three intact copies of all afterwards", whole.map(f64::from), 1.0),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// One of twelve nodes is lost, first among sound disks and then beside a slow one.
///
/// A disk that syncs in 30 ms copies an eighth of what repair may. Here repair and that disk are both eight times slower,
/// so that a gigabyte is enough for several seconds of copying.
pub fn beside_a_slow_disk(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let (mut figures, mut seconds) = (Vec::new(), Vec::new());
    for sync_millis in [0, 240] {
        let stage = &Stage { dir: stage.dir.join(format!("syncs-{sync_millis}")), ..*stage };
        let flags =
            "--threads 4 --set storage:repair_after_seconds=1 --set storage:repair_bytes_per_second=8388608";
        let mut cluster = Cluster::lay_out_with(stage, 3, 12, flags)?;
        let disk = SlowDisks::fit(stage, &mut cluster, &["storage-0"])?;
        cluster.start_all_but(&[])?;
        let traffic = with_backlog(stage, 1200);
        let load = Load::start(stage, &cluster, &traffic)?;
        load.await_event(0.0);
        cluster.kill("storage-1")?;
        disk.delay_syncs(sync_millis)?;
        let repair = watch_repair(&cluster, &cluster.metrics(Role::Storage), &load, WATCHED_SECONDS);
        let whole = cluster.has_all_copies()?;
        // Which nodes a lane writes to differs from hour to hour, and with that how much is lost.
        seconds.push(repair.map(|(from, until, bytes)| (until - from) / bytes));
        let own = [
            Figure::shown("copied, MB", repair.map(|(.., bytes)| bytes / 1e6)),
            Figure::shown("in s", repair.map(|(from, until, _)| until - from)),
            Figure::at_least("three intact copies of all afterwards", whole.map(f64::from), 1.0),
        ];
        figures.extend(with_basics(&mut cluster, &load.finish()?, &traffic, own));
    }
    let ratio = seconds[1].zip(seconds[0]).map(|(slow, sound)| slow / sound);
    figures.push(Figure::at_most("time for a byte, over that without", ratio, 1.3));
    Ok(figures)
}

/// Nine nodes in three racks get three more, after the lanes have had the time to gather on some of them.
pub fn storage_joins(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const JOINS_AT: f64 = 40.0;
    const APPENDED_BYTES: &str = "ledgerline_storage_appended_bytes_total";
    let mut cluster = Cluster::lay_out_with(stage, 3, 12, "--racks 3 --threads 2")?;
    let mut old = cluster.names(Role::Storage);
    let new = old.split_off(9);
    cluster.start_all_but(&Vec::from_iter(new.iter().map(String::as_str)))?;
    let traffic = Traffic::lasting(stage, JOINS_AT as u64 + 62);
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(JOINS_AT);
    new.iter().try_for_each(|name| cluster.start(name))?;
    let [before, after] = [50.0, 60.0].map(|second| {
        load.await_event(JOINS_AT + second);
        cluster.metrics(Role::Storage)
    });
    let mean_of = |names: &[String]| {
        let growth = |name: &String| Some(after.of(name, APPENDED_BYTES)? - before.of(name, APPENDED_BYTES)?);
        names.iter().filter_map(growth).sum::<f64>() / names.len() as f64
    };
    let report = load.finish()?;
    let (meanwhile, quiet) = (
        report.publish_p99_ms(traffic.after(JOINS_AT as u64..JOINS_AT as u64 + 60)),
        report.publish_p99_ms(traffic.quiet()),
    );
    let figures = [
        Figure::at_least(
            "a new node's load after a minute, over an old one's",
            mean_of(&new) / mean_of(&old).max(1.0),
            0.9,
        ),
        Figure::near_quiet("publish p99 meanwhile, ms", meanwhile, quiet, 1.5),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}
