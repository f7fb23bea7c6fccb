//! What an operator does on purpose.

use anyhow::Result;
use ledgerline::manifest::Role;

use crate::cluster::Cluster;
use crate::limits::{BRIEF_STALL_SECONDS, SHARDS_LOST, stall, with_basics};
use crate::load::{Load, Traffic};
use crate::metrics::unevenness;
use crate::score::Figure;
use crate::stage::Stage;

pub fn rolling_restart(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const SECONDS: u64 = 35;
    let (mut cluster, traffic) = (Cluster::up(stage)?, Traffic::lasting(stage, SECONDS));
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(0.0);
    for name in Role::START_ORDER.map(|role| cluster.names(role)).concat() {
        cluster.stop(&name)?;
        cluster.start(&name)?;
        cluster.await_caught_up(&name)?;
    }
    let took = load.since_event();
    let report = load.finish()?;
    let figures = [
        stall(&report, BRIEF_STALL_SECONDS),
        Figure::at_most("all 11 restarted, within the run, in s", took, SECONDS as f64),
        Figure::shown(
            "publish p99 meanwhile, ms",
            report.publish_p99_ms(traffic.after(0..took.ceil() as u64)),
        ),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

pub fn growth(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let (new_broker, new_storage) = ("broker-3", "storage-5");
    let mut cluster = Cluster::lay_out(stage, 4, 6)?;
    // The busiest topic has a ninth of the traffic.
    let traffic = Traffic { options: "--zipf 1.0".into(), ..Traffic::lasting(stage, 60) };
    cluster.start_all_but(&[new_broker, new_storage])?;
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(0.0);
    cluster.start(new_broker)?;
    cluster.start(new_storage)?;
    load.await_event(30.0);
    let (brokers, storage) = (cluster.metrics(Role::Broker), cluster.metrics(Role::Storage));
    let report = load.finish()?;

    let (brokers_now, storage_now) = (cluster.metrics(Role::Broker), cluster.metrics(Role::Storage));
    let published = brokers_now.growth_by_node(&brokers, "ledgerline_broker_published_messages_total");
    let appended = storage_now.growth_by_node(&storage, "ledgerline_storage_entries_appended_total");
    let newcomer = appended.last().map(|last| last * appended.len() as f64 / appended.iter().sum::<f64>());
    let figures = [
        stall(&report, BRIEF_STALL_SECONDS),
        Figure::at_most("after 30 s: busiest broker over the mean", unevenness(&published), 1.25),
        Figure::at_most("shards moved in the next 30 s", brokers_now.growth(&brokers, SHARDS_LOST), 0.0),
        Figure::at_least("new storage node's writes over the mean", newcomer, 0.25),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

pub fn storage_growth(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const OLD: usize = 18;
    let mut cluster = Cluster::lay_out_with(stage, 4, OLD + 6, "--racks 3 --set broker:threads=2")?;
    let (names, traffic) = (cluster.names(Role::Storage), Traffic::lasting(stage, 60));
    let (old, new) = names.split_at(OLD);
    cluster.start_all_but(&Vec::from_iter(new.iter().map(String::as_str)))?;
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(0.0);
    new.iter().try_for_each(|name| cluster.start(name))?;
    load.await_event(50.0);
    let before = cluster.metrics(Role::Storage);
    let report = load.finish()?;

    let after = cluster.metrics(Role::Storage);
    let mean_of = |names: &[String]| {
        let series = "ledgerline_storage_entries_appended_total";
        let growth = |name: &String| Some(after.of(name, series)? - before.of(name, series)?);
        Some(names.iter().map(growth).sum::<Option<f64>>()? / names.len() as f64)
    };
    let share = mean_of(new).zip(mean_of(old)).map(|(new, old)| new / old);
    let figures = [
        stall(&report, BRIEF_STALL_SECONDS),
        Figure::at_least("after 50 s: new nodes' writes over old ones'", share, 0.9),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}
