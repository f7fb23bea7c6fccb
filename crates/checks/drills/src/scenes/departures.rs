//! Brokers go away under clients that have no proxy, and connect directly or through a gateway.

use anyhow::Result;
use ledgerline::manifest::Role;

use super::brokers::fullest;
use crate::cluster::Cluster;
use crate::limits::{stall, with_basics};
use crate::load::{Load, Traffic};
use crate::score::Figure;
use crate::stage::Stage;
use crate::stock::StockClients;

const VICTIM: &str = "broker-1";

/// The load's clock starts only once the stock clients have attached, which takes them long on a busy machine.
fn start_both(
    stage: &Stage<'_>,
    cluster: &Cluster,
    traffic: &Traffic,
    url: &str,
) -> Result<(StockClients, Load)> {
    let mut clients = StockClients::start(stage, url)?;
    clients.stalls(0.0)?;
    Ok((clients, Load::start(stage, cluster, traffic)?))
}

/// The figures are those of the stop, and then those of the balancer's moves after the broker's return.
pub fn clean_stop(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let (mut cluster, traffic) = (Cluster::up(stage)?, Traffic::lasting(stage, 20));
    let url = format!("pulsar://127.0.0.1:{}", cluster.node("broker-0").ports[0]);
    let (mut clients, load) = start_both(stage, &cluster, &traffic, &url)?;
    load.await_event(-0.3);
    clients.stalls(0.0)?;
    load.await_event(0.0);
    cluster.stop(VICTIM)?;
    load.await_event(5.0);
    let mut figures = clients.stalls(0.5)?;
    cluster.start(VICTIM)?;
    load.await_event(19.0);
    let shards = cluster.metrics(Role::Broker).of(VICTIM, "ledgerline_broker_shards ");
    figures.push(Figure::at_least("shards that the balancer then gave it", shards, 1.0));
    figures.extend(clients.stalls(0.5)?);
    Ok(with_basics(&mut cluster, &load.finish()?, &traffic, figures))
}

/// On loopback the gateway relays by itself. The cases of the family `gateway` have its kernel forward.
pub fn behind_a_gateway(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let (mut cluster, traffic) =
        (Cluster::lay_out_with(stage, 6, 6, "--gateways 1")?, Traffic::lasting(stage, 8));
    cluster.start_all_but(&[])?;
    let url = format!("pulsar://127.0.0.1:{}", cluster.node("gateway-0").ports[0]);
    let (mut clients, load) = start_both(stage, &cluster, &traffic, &url)?;
    load.await_event(-0.3);
    let brokers = cluster.metrics(Role::Broker);
    clients.stalls(0.0)?;
    load.await_event(0.0);
    cluster.freeze(fullest(&brokers))?;
    load.await_event(7.0);
    let figures = clients.stalls(2.0)?;
    Ok(with_basics(&mut cluster, &load.finish()?, &traffic, figures))
}

/// A zone's brokers, storage nodes and member of etcd freeze together, and wake after 15 s with all that they then believed.
pub fn zone_cut_off(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const AWAY: u64 = 15;
    let mut cluster = Cluster::lay_out_with(stage, 6, 6, "--gateways 1 --racks 3")?;
    cluster.start_all_but(&[])?;
    let traffic = Traffic::lasting(stage, AWAY + 10);
    let load = Load::start(stage, &cluster, &traffic)?;
    let in_zone = |role| cluster.names(role).into_iter().skip(1).step_by(3);
    let zone = Vec::from_iter([Role::Meta, Role::Storage, Role::Broker].into_iter().flat_map(in_zone));
    load.await_event(0.0);
    zone.iter().try_for_each(|name| cluster.freeze(name).map(drop))?;
    load.await_event(AWAY as f64);
    zone.iter().try_for_each(|name| cluster.thaw(name))?;
    let report = load.finish()?;
    let quiet = report.publish_p99_ms(traffic.quiet());
    let others = |name, seconds| {
        Figure::near_quiet(name, report.undisturbed_p99_ms(traffic.after(seconds)), quiet, 2.0)
    };
    let figures = [
        stall(&report, 2.0),
        others("others' p99 after the first second, ms", 1..AWAY),
        others("and in the 10 s after the heal, ms", AWAY..AWAY + 10),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}
