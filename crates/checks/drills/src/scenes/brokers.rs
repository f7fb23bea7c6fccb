//! A broker dies, freezes, or starts long before the others.

use anyhow::Result;
use ledgerline::manifest::Role;

use crate::cluster::Cluster;
use crate::limits::{stall, with_basics};
use crate::load::{Load, Traffic};
use crate::metrics::{Metrics, unevenness};
use crate::score::Figure;
use crate::stage::Stage;

pub const TOPICS: &str = "ledgerline_broker_topics ";
/// Those that only read count too.
const ETCD_TRANSACTIONS: &str = r#"grpc_server_started_total{grpc_method="Txn""#;

pub fn crash(
    stage: &Stage<'_>,
    brokers: usize,
    topics_per_broker: u64,
    takeover_limit: f64,
) -> Result<Vec<Figure>> {
    let mut cluster = Cluster::lay_out(stage, brokers, 5)?;
    cluster.start_all_but(&[])?;
    let traffic = Traffic { topics: brokers as u64 * topics_per_broker, ..Traffic::lasting(stage, 25) };
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(-2.5);
    let earlier = cluster.metrics(Role::Meta);
    load.await_event(-0.3);
    let (brokers, etcd) = (cluster.metrics(Role::Broker), cluster.metrics(Role::Meta));
    // Over as long as the takeover is watched: leases, probes of watches and reports of load.
    let usual = etcd.growth(&earlier, ETCD_TRANSACTIONS).unwrap_or(0.0);
    load.await_event(0.0);
    let victim = fullest(&brokers);
    let killed = cluster.kill(victim)?;
    // Before the balancer can have added moves of its own.
    load.await_event(1.9);
    let (survivors, transactions) =
        (cluster.metrics(Role::Broker), cluster.metrics(Role::Meta).growth(&etcd, ETCD_TRANSACTIONS));
    load.await_event(10.0);
    cluster.start(victim)?;
    let report = load.finish()?;

    let moved = brokers.of(victim, TOPICS);
    let (others, quiet) =
        (report.undisturbed_p99_ms(traffic.after(0..2)), report.publish_p99_ms(traffic.quiet()));
    let spread = unevenness(&survivors.growth_by_node(&brokers, TOPICS));
    let figures = [
        Figure::shown("topics moved", moved),
        stall(&report, 1.0),
        Figure::at_most(
            "until the last shard serves again, s",
            takeover(&brokers, &survivors, killed),
            takeover_limit,
        ),
        Figure::at_most(
            "etcd transactions for 10 topics",
            transactions.zip(moved).map(|(count, moved)| 10.0 * (count - usual) / moved),
            1.0,
        ),
        Figure::at_most("others' p99 in the next 2 s, ms", others, 2.0 * quiet),
        Figure::at_most("most topics gained, over the mean", spread, 1.5),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

pub fn freeze(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let (mut cluster, traffic) = (Cluster::up(stage)?, Traffic::lasting(stage, 35));
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(-0.3);
    let brokers = cluster.metrics(Role::Broker);
    load.await_event(0.0);
    let victim = fullest(&brokers);
    let frozen = cluster.freeze(victim)?;
    load.await_event(4.0);
    let survivors = cluster.metrics(Role::Broker);
    load.await_event(20.0);
    cluster.thaw(victim)?;
    let report = load.finish()?;

    let figures = [
        stall(&report, 6.0),
        Figure::at_most("until the last shard serves again, s", takeover(&brokers, &survivors, frozen), 0.9),
        Figure::shown("publish p99 after it wakes, ms", report.publish_p99_ms(traffic.after(20..35))),
        Figure::at_least(
            "topics that it serves 15 s after waking",
            cluster.metrics(Role::Broker).of(victim, TOPICS),
            1.0,
        ),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// Every node is killed. One broker comes back with the rest, and five 20 s later.
pub fn early(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const LATE_SECONDS: f64 = 20.0;
    let mut cluster = Cluster::up_with_six(stage)?;
    let traffic = Traffic { topics: 50_000, ..Traffic::lasting(stage, 32) };
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(0.0);
    let all = Role::START_ORDER.map(|role| cluster.names(role)).concat();
    all.iter().try_for_each(|name| cluster.freeze(name).map(drop))?;
    all.iter().try_for_each(|name| cluster.kill(name).map(drop))?;
    let (early, late) = all.split_at(all.len() - 5);
    early.iter().try_for_each(|name| cluster.start(name))?;
    load.await_event(LATE_SECONDS);
    late.iter().try_for_each(|name| cluster.start(name))?;
    load.await_event(LATE_SECONDS + 5.0);
    let shards =
        Vec::from_iter(cluster.metrics(Role::Broker).by_node("ledgerline_broker_shards ").into_values());
    let report = load.finish()?;
    let figures = [
        Figure::at_most(
            "worst stall beyond the others' start, s",
            (report.worst_stall_seconds() - LATE_SECONDS).max(0.0),
            5.0,
        ),
        Figure::at_most("its part of the shards 5 s later", shards[0] / shards.iter().sum::<f64>(), 0.25),
        Figure::shown("publish p99 from then on, ms", report.publish_p99_ms(traffic.after(25..32))),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// The broker with the most topics. Other systems do not say.
pub fn fullest(brokers: &Metrics) -> &str {
    brokers
        .by_node(TOPICS)
        .into_iter()
        .max_by(|a, b| a.1.total_cmp(&b.1))
        .map_or("broker-1", |(name, _)| name)
}

/// From the failure until the survivors had recovered and loaded their last shard. `None` unless they
/// have by now taken all that the victim had.
pub fn takeover(before: &Metrics, survivors: &Metrics, failed_at: f64) -> Option<f64> {
    let taken = survivors.growth(before, "ledgerline_broker_takeovers_total")?;
    let last =
        survivors.by_node("ledgerline_broker_last_takeover_milliseconds").into_values().reduce(f64::max)?;
    (taken >= before.of(fullest(before), "ledgerline_broker_shards ")?).then_some(last / 1000.0 - failed_at)
}
