//! Disks or a link cannot carry the load for a long time. Nearly all that they can carry must be delivered, with no
//! storm of rolls or takeovers.

use anyhow::{Context, Result};
use ledgerline::manifest::Role;

use crate::cluster::Cluster;
use crate::limits::{SHARDS_LOST, broker_memory, with_basics};
use crate::load::{Load, Traffic};
use crate::lossy::on_own_network;
use crate::score::Figure;
use crate::slow_disks::SlowDisks;
use crate::stage::Stage;

/// The usual load is measured for this long.
const MEASURED_SECONDS: f64 = 5.0;
/// What a journal keeps for an entry besides its bytes.
const RECORD_BYTES: f64 = 30.0;
/// The most that a journal writes at once.
const BYTES_PER_SYNC: f64 = (1 << 20) as f64;
const SUBSCRIPTIONS: f64 = 3.0;

/// What a cluster that is short of something can still be held to.
struct Due {
    /// The share of the load that can be carried.
    load: f64,
    /// How many shards may change owners.
    moves: f64,
}

pub fn half_disks(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    on_slow_disks(stage, |disks, usual| disks.limit_journals(usual / 2.0).map(|()| usual / 2.0))
}

pub fn slow_syncs(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    on_slow_disks(stage, |disks, _| disks.delay_syncs(1200).map(|()| BYTES_PER_SYNC / 1.2))
}

/// `slow_down` is given the bytes that each journal takes in a second, and returns how many it can take afterwards.
fn on_slow_disks(
    stage: &Stage<'_>,
    slow_down: impl FnOnce(&SlowDisks, f64) -> Result<f64>,
) -> Result<Vec<Figure>> {
    let mut cluster = lay_out(stage)?;
    let nodes = cluster.names(Role::Storage);
    let disks = SlowDisks::fit(stage, &mut cluster, &nodes)?;
    let begin = |cluster: &Cluster, load: &Load| {
        let before = cluster.metrics(Role::Storage);
        load.await_event(0.0);
        let after = cluster.metrics(Role::Storage);
        let growth = |series| after.growth(&before, series).context("the storage nodes count no appends");
        let bytes = growth("ledgerline_storage_appended_bytes_total")?
            + RECORD_BYTES * growth("ledgerline_storage_entries_appended_total")?;
        let usual = bytes / MEASURED_SECONDS / nodes.len() as f64;
        Ok(Due { load: (slow_down(&disks, usual)? / usual).min(1.0), moves: 0.0 })
    };
    endure(stage, cluster, begin, || disks.check_effect().and(disks.delay_syncs(0)))
}

/// The broker may give its shards up.
pub fn half_link(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    on_own_network(|network| {
        let begin = |cluster: &Cluster, load: &Load| {
            network.give_link(cluster.pids(Role::Broker)[0])?;
            let (before, since) = (network.link_bytes()?, load.since_event());
            load.await_event(0.0);
            network.limit_link((network.link_bytes()? - before) / (load.since_event() - since) / 2.0)?;
            let brokers = cluster.metrics(Role::Broker);
            let shards = brokers.by_node("ledgerline_broker_shards ");
            let moves = *shards.get("broker-0").context("the brokers count no shards")?;
            Ok(Due { load: 1.0 - moves / shards.values().sum::<f64>() / 2.0, moves })
        };
        endure(stage, lay_out(stage)?, begin, || network.limit_link(10e9))
    })
}

/// The balancer's moves could not be told from takeovers.
fn lay_out(stage: &Stage<'_>) -> Result<Cluster> {
    Cluster::lay_out_with(stage, 6, 6, "--set broker:balance=false")
}

/// `begin` is called [`MEASURED_SECONDS`] before the event, and causes the shortage when that is due.
fn endure(
    stage: &Stage<'_>,
    mut cluster: Cluster,
    begin: impl FnOnce(&Cluster, &Load) -> Result<Due>,
    end: impl FnOnce() -> Result<()>,
) -> Result<Vec<Figure>> {
    const MISSED: &str = "copies that a seat missed";
    let seconds = stage.args.shortage_seconds;
    let mut traffic = Traffic::lasting(stage, seconds + 15);
    traffic.options = "--keep-alive-ms 30000 --max-pending 500000 --shed".into();
    cluster.start_all_but(&[])?;
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(-MEASURED_SECONDS);
    let due = begin(&cluster, &load)?;
    let before = cluster.metrics(Role::Broker);
    load.await_event(seconds as f64);
    end()?;
    load.await_event(seconds as f64 + 2.0);
    let after = cluster.metrics(Role::Broker);
    let report = load.finish()?;

    let shards: f64 = before.by_node("ledgerline_broker_shards ").values().sum();
    let rolls = after.growth(&before, "ledgerline_broker_rolls_total");
    let missed = after.growth(&before, "ledgerline_broker_missed_copies_total");
    let delivered = report.deliveries(traffic.after(0..seconds)) as f64 / SUBSCRIPTIONS / seconds as f64;
    let figures = [
        Figure::at_least(
            "delivered, of what can be carried",
            delivered / traffic.rate as f64 / due.load,
            0.9,
        ),
        Figure::at_most("rolls for each shard", rolls.map(|rolls| rolls / shards), 1.0),
        Figure::at_most("shards moved", after.growth(&before, SHARDS_LOST), due.moves),
        // A seat that a new owner has fenced refuses what the old one still sends.
        if due.moves == 0.0 { Figure::at_most(MISSED, missed, 0.0) } else { Figure::shown(MISSED, missed) },
        Figure::shown("worst stall, s", report.worst_stall_seconds()),
        Figure::shown(
            "publish p99 10 s after the end, ms",
            report.publish_p99_ms(traffic.after(seconds + 10..seconds + 15)),
        ),
        broker_memory(&report),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}
