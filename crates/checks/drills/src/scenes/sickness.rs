//! Machines that are slow without failing, among six brokers and six storage nodes.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use ledgerline::manifest::Role;

use crate::cluster::Cluster;
use crate::limits::{SHARDS_LOST, with_basics};
use crate::load::{Load, Traffic};
use crate::score::Figure;
use crate::slow_disks::SlowDisks;
use crate::stage::Stage;

const VICTIM: &str = "broker-0";

/// So many of the six disks take 200 ms over each sync.
pub fn slow_disks(stage: &Stage<'_>, count: usize) -> Result<Vec<Figure>> {
    let (mut cluster, traffic) = (Cluster::lay_out(stage, 6, 6)?, Traffic::lasting(stage, 15));
    let names = cluster.names(Role::Storage);
    let disks =
        SlowDisks::fit(stage, &mut cluster, &Vec::from_iter(names[..count].iter().map(String::as_str)))?;
    cluster.start_all_but(&[])?;
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(-0.3);
    let before = cluster.metrics(Role::Broker);
    load.await_event(0.0);
    disks.delay_syncs(200)?;
    let report = load.finish()?;
    disks.check_effect()?;
    let (later, quiet) =
        (report.publish_p99_ms(traffic.after(3..15)), report.publish_p99_ms(traffic.quiet()));
    let rolls = cluster.metrics(Role::Broker).growth(&before, "ledgerline_broker_rolls_total");
    let shards: f64 = before.by_node("ledgerline_broker_shards ").values().sum();
    let figures = [
        Figure::shown("worst stall, s", report.worst_stall_seconds()),
        Figure::at_most(
            "rolls for each shard",
            rolls.map(|rolls| rolls / shards),
            if count == 6 { 0.2 } else { 2.0 },
        ),
        // With nowhere better to go, a publish waits for two syncs.
        Figure::near_quiet("publish p99 after 3 s, ms", later, if count == 6 { 250.0 } else { quiet }, 2.0),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// A broker runs for a tenth of each period.
pub fn starved_broker(stage: &Stage<'_>, period: Duration) -> Result<Vec<Figure>> {
    stutter(stage, period * 9 / 10, period / 10)
}

pub fn pausing_broker(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    stutter(stage, Duration::from_secs(3), Duration::from_secs(5))
}

fn stutter(stage: &Stage<'_>, stopped: Duration, running: Duration) -> Result<Vec<Figure>> {
    const SECONDS: u64 = 32;
    let (mut cluster, traffic) = (Cluster::up_with_six(stage)?, Traffic::lasting(stage, SECONDS));
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(-0.3);
    let before = cluster.metrics(Role::Broker);
    load.await_event(0.0);
    while load.since_event() < SECONDS as f64 {
        cluster.freeze(VICTIM)?;
        sleep(stopped);
        cluster.thaw(VICTIM)?;
        sleep(running);
    }
    let lost = cluster.metrics(Role::Broker).of(VICTIM, SHARDS_LOST).zip(before.of(VICTIM, SHARDS_LOST));
    let report = load.finish()?;
    let (later, quiet) =
        (report.publish_p99_ms(traffic.after(15..SECONDS)), report.publish_p99_ms(traffic.quiet()));
    let had = before.of(VICTIM, "ledgerline_broker_shards ");
    let figures = [
        Figure::shown("worst stall, s", report.worst_stall_seconds()),
        // The balancer may give it a few before it is found out.
        Figure::at_most(
            "shards that it lost, over those it had",
            lost.zip(had).map(|((now, then), had)| (now - then) / had),
            1.2,
        ),
        Figure::near_quiet("publish p99 after 15 s, ms", later, quiet, 2.0),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}
