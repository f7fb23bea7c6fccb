//! A storage node fails.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use ledgerline::manifest::Role;

use crate::cluster::Cluster;
use crate::limits::{BRIEF_STALL_SECONDS, broker_memory, gate, stall, with_basics};
use crate::load::{Load, Traffic};
use crate::score::Figure;
use crate::stage::Stage;

const VICTIM: &str = "storage-1";
const TROUBLE_SECONDS: f64 = 10.0;
/// No publish may take longer when a storage node is killed or restarted.
const ROLL_MS: f64 = 25.0;

pub fn trouble(stage: &Stage<'_>, cause: fn(&mut Cluster, &Load) -> Result<()>) -> Result<Vec<Figure>> {
    let (mut cluster, traffic) = (Cluster::up(stage)?, Traffic::lasting(stage, 20));
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(0.0);
    cause(&mut cluster, &load)?;
    let report = load.finish()?;
    let meanwhile = Figure::shown("publish p99 meanwhile, ms", report.publish_p99_ms(traffic.after(0..10)));
    let figures = [stall(&report, BRIEF_STALL_SECONDS), meanwhile, broker_memory(&report)];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

pub fn crash(cluster: &mut Cluster, load: &Load) -> Result<()> {
    cluster.kill(VICTIM)?;
    load.await_event(TROUBLE_SECONDS);
    cluster.start(VICTIM)
}

pub fn freeze(cluster: &mut Cluster, load: &Load) -> Result<()> {
    cluster.freeze(VICTIM)?;
    load.await_event(TROUBLE_SECONDS);
    cluster.thaw(VICTIM)
}

/// Slow enough to break the limit if anyone waits for it, yet never silent for long.
pub fn slow(cluster: &mut Cluster, load: &Load) -> Result<()> {
    while load.since_event() < TROUBLE_SECONDS {
        cluster.freeze(VICTIM)?;
        sleep(Duration::from_millis(380));
        cluster.thaw(VICTIM)?;
        sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// Few lanes have all the shards, so that each has hundreds to roll.
fn with_many_shards(stage: &Stage<'_>) -> Result<Cluster> {
    let mut cluster = Cluster::lay_out_with(stage, 2, 6, "--racks 3 --shards 1024 --set broker:threads=1")?;
    cluster.start_all_but(&[])?;
    Ok(cluster)
}

pub fn crash_among_shards(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let (mut cluster, traffic) = (with_many_shards(stage)?, Traffic::lasting(stage, 20));
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(0.0);
    crash(&mut cluster, &load)?;
    let report = load.finish()?;
    let figures = [
        Figure::shown("longest quiet publish, ms", report.longest_publish_ms(traffic.quiet())),
        Figure::at_most("longest at its death, ms", report.longest_publish_ms(traffic.after(0..10)), ROLL_MS),
        Figure::at_most("and at its return", report.longest_publish_ms(traffic.after(10..20)), ROLL_MS),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

pub fn restarts(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const SECONDS: u64 = 30;
    let (mut cluster, traffic) = (with_many_shards(stage)?, Traffic::lasting(stage, SECONDS));
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(0.0);
    for name in cluster.names(Role::Storage) {
        cluster.stop(&name)?;
        cluster.start(&name)?;
        cluster.await_caught_up(&name)?;
    }
    let took = load.since_event();
    let (report, meanwhile) = (load.finish()?, traffic.after(0..took.ceil() as u64));
    let figures = [
        Figure::at_most("all 6 restarted, within the run, in s", took, SECONDS as f64),
        Figure::at_most("longest publish, ms", report.longest_publish_ms(meanwhile.clone()), ROLL_MS),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures.into_iter().chain(gate(&report, meanwhile))))
}

/// Two seats of three still confirm, so only the common pause may stall anybody. It stands for a failover's surge.
pub fn silent_rack(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const AWAY_SECONDS: u64 = 15;
    const SECONDS: u64 = AWAY_SECONDS + 20;
    let mut cluster = Cluster::lay_out_with(stage, 2, 18, "--racks 3 --set broker:threads=1")?;
    cluster.start_all_but(&[])?;
    let (traffic, names) = (Traffic::lasting(stage, SECONDS), cluster.names(Role::Storage));
    let load = Load::start(stage, &cluster, &traffic)?;
    let (rack, others): (Vec<_>, Vec<_>) = names.iter().enumerate().partition(|(number, _)| number % 3 == 0);
    load.await_event(0.0);
    names.iter().try_for_each(|name| cluster.freeze(name).map(drop))?;
    load.await_event(0.4);
    others.iter().try_for_each(|(_, name)| cluster.thaw(name))?;
    load.await_event(AWAY_SECONDS as f64);
    rack.iter().try_for_each(|(_, name)| cluster.thaw(name))?;
    let report = load.finish()?;
    let holes: f64 =
        cluster.metrics(Role::Broker).by_node("ledgerline_broker_shards_with_holes ").values().sum();
    let p99 = |name, seconds| {
        let quiet = report.publish_p99_ms(traffic.quiet());
        Figure::near_quiet(name, report.publish_p99_ms(traffic.after(seconds)), quiet, 2.0)
    };
    let figures = [
        Figure::at_most("longest publish, ms", report.longest_publish_ms(traffic.after(0..SECONDS)), 500.0),
        Figure::at_most(
            "after the first second",
            report.longest_publish_ms(traffic.after(1..SECONDS)),
            100.0,
        ),
        p99("publish p99 while it is silent, ms", 1..AWAY_SECONDS),
        p99("and after its return", AWAY_SECONDS..SECONDS),
        Figure::at_most("shards with holes 20 s later", holes, 0.0),
        Figure::at_least("three intact copies of all by then", cluster.has_all_copies()?.map(f64::from), 1.0),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}
