//! A fleet of vehicles, each with a topic. Where all two million would not fit on one machine, these take a few lanes' share.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ledgerline::manifest::Role;
use load_generator::Report;
use rustix::process::{Resource, getrlimit};

use super::brokers::{TOPICS, fullest};
use crate::cluster::Cluster;
use crate::limits::{gate, stall, with_basics};
use crate::load::{Load, MESSAGE_BYTES, Traffic};
use crate::score::Figure;
use crate::stage::Stage;

/// Of 2 million topics on 80 lanes, with 1,024 shards.
const TOPICS_PER_LANE: u64 = 25_000;
const SHARDS_PER_LANE: u64 = 13;
/// All that a cluster of this size needs, with its namespace's quota.
const MEMORY: &str = "--set broker:memory_bytes=8589934592";

/// One of two brokers is killed, and each of its vehicles returns with a TLS socket, a token and a schema.
pub fn returning_vehicles(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    // One token gets nine sixteenths of a broker's open files.
    let sockets_max = getrlimit(Resource::Nofile).maximum.map_or(u64::MAX, |files| files / 15 * 8);
    let mut cluster = Cluster::lay_out_secured(stage, 2, 3, &format!("--shards {SHARDS_PER_LANE}"))?;
    start(&mut cluster, true)?;
    let mut traffic = vehicles(stage, TOPICS_PER_LANE.min(sockets_max), 10, "--feed --schema --socket-each");
    // Owners say only now and then which topics are busy.
    traffic.event += 5;
    traffic.end += 5;
    let load = Load::start(stage, &cluster, &traffic)?;
    // The vehicles' generator is busy with their handshakes just when it should time the others.
    let options = "--producer-sockets 8".into();
    let others = Traffic { prefix: "other", topics: 500, rate: 2_000, options, ..traffic };
    let bystander =
        Load::start(&Stage { args: stage.args, dir: stage.dir.join("others") }, &cluster, &others)?;
    load.await_event(-0.3);
    let brokers = cluster.metrics(Role::Broker);
    load.await_event(0.0);
    cluster.kill(fullest(&brokers))?;
    let killed = others.event as f64 + bystander.since_event();
    let (report, others) = (load.finish()?, bystander.finish()?);
    others.verify()?;
    let storm = killed as u64..(killed + report.slowest_return.seconds) as u64 + 1;
    let figures = [
        Figure::at_least(
            "vehicles moved, as `ulimit -Hn` allows",
            brokers.of(fullest(&brokers), TOPICS),
            12_500.0,
        ),
        Figure::at_most("until busy topics and feeds are back, s", report.slowest_busy_return.seconds, 0.3),
        Figure::at_most("until all are, s", report.slowest_return.seconds, 5.0),
        Figure::at_most("others' publish p99 meanwhile, ms", others.undisturbed_p99_ms(storm), 10.0),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// One broker of six is killed, among 500,000 topics with three subscriptions each.
pub fn crash_among_subscriptions(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let mut cluster = Cluster::lay_out_with(stage, 6, 3, MEMORY)?;
    start(&mut cluster, false)?;
    let traffic = vehicles(stage, 500_000, 8, "");
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(-0.3);
    let brokers = cluster.metrics(Role::Broker);
    load.await_event(0.0);
    cluster.kill(fullest(&brokers))?;
    let report = load.finish()?;
    let figures = [
        Figure::shown("setting up, s", report.setup_seconds),
        Figure::shown("topics moved", brokers.of(fullest(&brokers), TOPICS)),
        stall(&report, 1.5),
        Figure::at_most("until all clients are back, s", report.slowest_return.seconds, 1.5),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// Three services read 3,750 topics by ordinary subscriptions, and in another cluster 500,000 by a feed.
pub fn price_of_a_feed(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let run = |name: &str, traffic: &Traffic| -> Result<(Cluster, Report)> {
        let stage = &Stage { args: stage.args, dir: stage.dir.join(name) };
        let mut cluster = Cluster::lay_out_with(stage, 3, 3, MEMORY)?;
        start(&mut cluster, name == "feed")?;
        let report = Load::start(stage, &cluster, traffic)?.finish()?;
        Ok((cluster, report))
    };
    let ordinary = run("subscriptions", &vehicles(stage, 3_750, 5, ""))?.1;
    ordinary.verify()?;
    let traffic = vehicles(stage, 500_000, 5, "--feed");
    let (mut cluster, report) = run("feed", &traffic)?;
    let limit = ordinary.cpu_us_per_message().context("the servers' CPU is not known")?;
    let cpu = Figure::at_most("servers' CPU for a message, µs", report.cpu_us_per_message(), limit);
    let figures = [cpu].into_iter().chain(gate(&report, traffic.quiet().start..traffic.end));
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// One service has left a backlog of `--feed-backlog-seconds` on a feed, while another keeps up.
pub fn feed_backlog(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let mut cluster = Cluster::lay_out_with(stage, 2, 3, &format!("--shards {}", 2 * SHARDS_PER_LANE))?;
    start(&mut cluster, true)?;
    let seconds = stage.args.feed_backlog_seconds;
    let mut traffic = vehicles(stage, 2 * TOPICS_PER_LANE, seconds / 3 + 10, "--feed");
    traffic.options += &format!(
        " --backlog-mb {} --subscription live:key-shared --subscription late:failover:receipts:start={}",
        seconds * traffic.rate * MESSAGE_BYTES / 1_000_000,
        traffic.event
    );
    let report = Load::start(stage, &cluster, &traffic)?.finish()?;
    let late = report.catch_ups.get("late").context("nothing was caught up on")?;
    let times = late.messages as f64 / late.seconds / traffic.rate as f64;
    let figures = [
        Figure::at_least("it drains at this many times the live rate", times, 3.0),
        Figure::at_most("publish p99 meanwhile, ms", report.publish_p99_ms(late.span()), 10.0),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// A million topics under a feed are listed, and loaded by brokers that have no clients.
pub fn quiet_topics(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const COUNT: u64 = 1_000_000;
    let mut cluster = Cluster::lay_out_with(stage, 6, 3, MEMORY)?;
    start(&mut cluster, true)?;
    let empty = cluster.resident_bytes(Role::Broker)?;
    let traffic = vehicles(stage, COUNT, 5, "--feed");
    let report = Load::start(stage, &cluster, &traffic)?.finish()?;
    let began = Instant::now();
    let listed = cluster.command("topics list public/default")?.matches("/drill-").count();
    let listing = began.elapsed().as_secs_f64();

    let brokers = cluster.names(Role::Broker);
    brokers.iter().try_for_each(|name| cluster.freeze(name).map(drop))?;
    brokers.iter().try_for_each(|name| cluster.kill(name).map(drop))?;
    cluster.start_role(Role::Broker, &[])?;
    let loaded = || cluster.metrics(Role::Broker).by_node(TOPICS).into_values().sum::<f64>();
    while loaded() < COUNT as f64 && began.elapsed() < Duration::from_secs(300) {
        std::thread::sleep(Duration::from_secs(1));
    }
    let bytes = (cluster.resident_bytes(Role::Broker)? - empty) / loaded();
    let figures = [
        Figure::shown("setting up, s", report.setup_seconds),
        Figure::at_least("topics listed", listed as f64, COUNT as f64),
        Figure::at_most("listing them, s", listing, 8.0),
        Figure::at_most("brokers' memory for a quiet topic, bytes", bytes, 2_000.0),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

fn start(cluster: &mut Cluster, has_feed: bool) -> Result<()> {
    cluster.start_all_but(&[])?;
    cluster.command("namespaces quota public/default --topics 5000000 --name-bytes 1000000000")?;
    if has_feed {
        cluster.command("feeds create public/default/drill-*")?;
    }
    Ok(())
}

/// Each has one producer, and the stock clients' keep-alive.
fn vehicles(stage: &Stage<'_>, topics: u64, seconds_after_event: u64, options: &str) -> Traffic {
    let options = format!("--producers {topics} --keep-alive-ms 30000 {options}");
    Traffic { topics, options, ..Traffic::lasting(stage, seconds_after_event) }
}
