//! The clients misbehave. Memory must stay bounded, no shard may move, and latency must come back.

use anyhow::Result;
use ledgerline::manifest::Role;
use load_generator::Report;

use crate::cluster::Cluster;
use crate::confine::on_one_core;
use crate::limits::{SHARDS_LOST, broker_memory, with_basics};
use crate::load::{Load, Traffic};
use crate::score::Figure;
use crate::stage::Stage;

/// Latency is looked at for five seconds, this long after the trouble has ended.
const RECOVERY_SECONDS: u64 = 10;

pub fn overload(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    overwhelm(stage, Cluster::up(stage)?, 1_200_000, "messages/s taken, of 1,200,000 offered")
}

pub fn overload_on_one_core(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let mut cluster = Cluster::lay_out(stage, 3, 5)?;
    cluster.start_role(Role::Meta, &[])?;
    cluster.start_role(Role::Storage, &[])?;
    on_one_core(|| cluster.start_role(Role::Broker, &[]))?;
    overwhelm(stage, cluster, 800_000, "messages/s taken, of 800,000 offered")
}

/// Clients hold 500,000 messages, which is twice the Java client's 64 MiB, and drop what falls due beyond that.
fn overwhelm(stage: &Stage<'_>, cluster: Cluster, rate: u64, label: &'static str) -> Result<Vec<Figure>> {
    const SECONDS: u64 = 30;
    let options = |event| {
        let (end, usual) = (event + SECONDS, stage.args.rate);
        format!("--step {event}:{rate} --step {end}:{usual} --max-pending 500000 --shed")
    };
    let (mut figures, report, traffic) = endure(stage, cluster, SECONDS, options)?;
    let taken = report.receipts_per_second(traffic.after(0..SECONDS));
    figures.push(Figure::at_most(label, taken, rate as f64 / 2.0));
    figures.push(Figure::shown("worst stall, s", report.worst_stall_seconds()));
    Ok(figures)
}

pub fn stuck_consumer(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const SECONDS: u64 = 20;
    let options = |event| {
        let stuck = format!("alerting:shared:pause={event}..{}", event + SECONDS);
        format!(
            "--subscription billing:failover:receipts --subscription routing:key-shared --subscription {stuck}"
        )
    };
    let (mut figures, report, traffic) = endure(stage, Cluster::up(stage)?, SECONDS, options)?;
    figures
        .push(Figure::shown("publish p99 meanwhile, ms", report.publish_p99_ms(traffic.after(0..SECONDS))));
    Ok(figures)
}

/// Every producer has a socket of its own, as at Harbormesh, and the stock keep-alive. With one of a second,
/// ten thousand pings at the same moment of every second would be all that the p99 showed.
pub fn reconnect_storm(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let options = |event| {
        format!(
            "--reconnect-at {event} --producer-sockets 10000 --consumer-sockets 600 --keep-alive-ms 30000"
        )
    };
    let (mut figures, report, _) = endure(stage, Cluster::up(stage)?, 0, options)?;
    figures.push(Figure::shown("worst stall, s", report.worst_stall_seconds()));
    Ok(figures)
}

/// `options` makes the load cause trouble for `seconds`, from the second that it is given.
fn endure(
    stage: &Stage<'_>,
    mut cluster: Cluster,
    seconds: u64,
    options: impl Fn(u64) -> String,
) -> Result<(Vec<Figure>, Report, Traffic)> {
    let recovered = seconds + RECOVERY_SECONDS..seconds + RECOVERY_SECONDS + 5;
    let mut traffic = Traffic::lasting(stage, recovered.end);
    traffic.options = options(traffic.event);
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(-0.3);
    let before = cluster.metrics(Role::Broker);
    let report = load.finish()?;
    let (afterwards, quiet) =
        (report.publish_p99_ms(traffic.after(recovered.clone())), report.publish_p99_ms(traffic.quiet()));
    let figures = [
        broker_memory(&report),
        Figure::at_most("shards moved", cluster.metrics(Role::Broker).growth(&before, SHARDS_LOST), 0.0),
        Figure::near_quiet("publish p99 10 s afterwards, ms", afterwards, quiet, 1.2),
        Figure::shown("delivery p99 then, ms", report.delivery_p99_ms(traffic.after(recovered))),
    ];
    Ok((with_basics(&mut cluster, &report, &traffic, figures), report, traffic))
}
