//! Machines fall silent under default clients that know one address, or only seem to.
//!
//! A silent machine is frozen here. That closes no connection, and its kernel still accepts new ones.

use anyhow::Result;
use ledgerline::manifest::Role;

use super::brokers::{fullest, takeover};
use crate::cluster::{Cluster, cpu_seconds};
use crate::limits::{SHARDS_LOST, with_basics};
use crate::load::{Load, Traffic};
use crate::lossy::on_own_network;
use crate::metrics::unevenness;
use crate::proxy::Proxy;
use crate::score::Figure;
use crate::stage::Stage;
use crate::stock::StockClients;

const GATE_PUBLISH_P99_MS: f64 = 10.0;
const GATE_DELIVERY_P99_MS: f64 = 25.0;
const ZONE_AWAY_SECONDS: u64 = 16;
const SECOND_ZONE_AT: u64 = ZONE_AWAY_SECONDS + 60;

/// The load calls the lanes directly.
fn with_doors(stage: &Stage<'_>, flags: &str) -> Result<Cluster> {
    let mut cluster = Cluster::lay_out_with(stage, 6, 6, &format!("--doors {flags}"))?;
    let lane = |name: String| format!("127.0.0.1:{}", cluster.node(&name).ports[0]);
    let lanes = Vec::from_iter(cluster.names(Role::Broker).into_iter().map(lane));
    cluster.set_service_url(&format!("pulsar://{}", lanes.join(",")))?;
    cluster.start_all_but(&[])?;
    Ok(cluster)
}

pub fn broker(stage: &Stage<'_>, is_the_door: bool) -> Result<Vec<Figure>> {
    let (mut cluster, traffic) = (with_doors(stage, "")?, Traffic::lasting(stage, 8));
    let load = Load::start(stage, &cluster, &traffic)?;
    let brokers = cluster.metrics(Role::Broker);
    let victim = fullest(&brokers);
    let proxy = Proxy::start(stage, &cluster, is_the_door.then_some(victim))?;
    let mut clients = StockClients::start(stage, &proxy.url)?;
    load.await_event(-0.3);
    clients.stalls(0.0)?;
    load.await_event(0.0);
    let frozen = cluster.freeze(victim)?;
    load.await_event(2.0);
    let taken = takeover(&brokers, &cluster.metrics(Role::Broker), frozen);
    load.await_event(7.0);
    let mut figures = clients.stalls(1.5)?;
    figures.push(Figure::at_most("until the last shard serves again, s", taken, 0.9));
    Ok(with_basics(&mut cluster, &load.finish()?, &traffic, figures))
}

pub fn zones(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let mut cluster = with_doors(stage, "--racks 3")?;
    let traffic = Traffic::lasting(stage, SECOND_ZONE_AT + ZONE_AWAY_SECONDS);
    let (load, proxy) = (Load::start(stage, &cluster, &traffic)?, Proxy::start(stage, &cluster, None)?);
    let (mut clients, mut figures) = (StockClients::start(stage, &proxy.url)?, Vec::new());
    // The worse loss is that of etcd's leader, so it comes first.
    let etcd = cluster.metrics(Role::Meta);
    let leader = (0..3).find(|zone| etcd.of(&format!("meta-{zone}"), "etcd_server_is_leader") == Some(1.0));
    for (zone, at) in (leader.unwrap_or(0)..).map(|zone| zone % 3).zip([0, SECOND_ZONE_AT]) {
        let in_zone = |role| cluster.names(role).into_iter().skip(zone).step_by(3);
        let victims = Vec::from_iter(Role::START_ORDER.into_iter().flat_map(in_zone));
        load.await_event(at as f64 - 0.3);
        let before = cluster.metrics(Role::Broker);
        clients.stalls(0.0)?;
        load.await_event(at as f64);
        victims.iter().try_for_each(|name| cluster.freeze(name).map(drop))?;
        load.await_event((at + 10) as f64);
        let gains = cluster.metrics(Role::Broker).growth_by_node(&before, "ledgerline_broker_shards ");
        figures.extend(clients.stalls(3.0)?);
        figures.push(Figure::at_most("most shards gained, over the mean", unevenness(&gains), 1.3));
        load.await_event((at + ZONE_AWAY_SECONDS) as f64);
        for name in &victims {
            cluster.kill(name)?;
            cluster.start(name)?;
        }
    }
    let report = load.finish()?;
    for at in [0, SECOND_ZONE_AT] {
        let later = || traffic.after(at + 10..at + 15);
        figures.push(Figure::at_most(
            "publish p99 10 s later, ms",
            report.publish_p99_ms(later()),
            GATE_PUBLISH_P99_MS,
        ));
        figures.push(Figure::at_most(
            "delivery p99 then, ms",
            report.delivery_p99_ms(later()),
            GATE_DELIVERY_P99_MS,
        ));
    }
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

pub fn packet_loss(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    on_own_network(|network| {
        let seconds = stage.args.loss_seconds;
        let (mut cluster, mut traffic) = (
            Cluster::lay_out_with(stage, 6, 6, "--set broker:balance=false")?,
            Traffic::lasting(stage, seconds + 2),
        );
        cluster.start_all_but(&[])?;
        traffic.options = "--keep-alive-ms 30000".into();
        let load = Load::start(stage, &cluster, &traffic)?;
        let before = cluster.metrics(Role::Broker);
        load.await_event(0.0);
        network.lose(5)?;
        load.await_event(seconds as f64);
        network.lose(0)?;
        let (report, after) = (load.finish()?, cluster.metrics(Role::Broker));
        let figures = [
            Figure::at_most("shards moved", after.growth(&before, SHARDS_LOST), 0.0),
            Figure::shown("rolls", after.growth(&before, "ledgerline_broker_rolls_total")),
            Figure::shown("publish p99 meanwhile, ms", report.publish_p99_ms(traffic.after(0..seconds))),
        ];
        Ok(with_basics(&mut cluster, &report, &traffic, figures))
    })
}

/// Nothing fails. The same load goes to the lanes, and then through the proxy and the doors.
pub fn price_of_one_address(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const SECONDS: u64 = 10;
    let (mut cluster, mut figures) = (with_doors(stage, "")?, Vec::new());
    let proxy = Proxy::start(stage, &cluster, None)?;
    for prefix in ["direct", "proxied"] {
        let traffic = Traffic { prefix, ..Traffic::lasting(stage, 0) };
        let load = Load::start(&Stage { dir: stage.dir.join(prefix), ..*stage }, &cluster, &traffic)?;
        let used = || [cpu_seconds(cluster.pids(Role::Broker)), cpu_seconds([proxy.pid()])];
        load.await_event(-(SECONDS as f64));
        let before = used();
        load.await_event(0.0);
        let after = used();
        let micros = |index: usize| 1e6 * (after[index] - before[index]) / (SECONDS * traffic.rate) as f64;
        let costs = [
            Figure::shown("brokers' CPU for a message, µs", micros(0)),
            Figure::shown("the proxy's, µs", micros(1)),
        ];
        figures.extend(with_basics(&mut cluster, &load.finish()?, &traffic, costs));
        cluster.set_service_url(&proxy.url)?;
    }
    Ok(figures)
}
