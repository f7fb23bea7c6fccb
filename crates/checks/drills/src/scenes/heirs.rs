//! Brokers of one core each, which inherit more than a moment's work, or cannot do their own.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use ledgerline::manifest::Role;

use super::brokers::{TOPICS, fullest, takeover};
use crate::cluster::Cluster;
use crate::confine::on_core;
use crate::limits::{stall, with_basics};
use crate::load::{Load, Traffic};
use crate::score::Figure;
use crate::stage::Stage;

const SHARDS: &str = "ledgerline_broker_shards ";

fn with_a_core_each(stage: &Stage<'_>, brokers: usize) -> Result<Cluster> {
    let mut cluster = Cluster::lay_out(stage, brokers, 3)?;
    cluster.start_role(Role::Meta, &[])?;
    cluster.start_role(Role::Storage, &[])?;
    for (index, name) in cluster.names(Role::Broker).iter().enumerate() {
        // Neighbouring numbers may be two threads of one core.
        on_core(2 * index, || cluster.start(name))?;
        cluster.await_ready(name)?;
    }
    Ok(cluster)
}

/// One of two brokers is killed. The survivor can carry about 90,000 messages a second on the machine of the journal.
pub fn inherit(stage: &Stage<'_>, rate: u64, stall_limit: f64) -> Result<Vec<Figure>> {
    let mut cluster = with_a_core_each(stage, 2)?;
    let traffic = Traffic { topics: 20_000, rate, ..Traffic::lasting(stage, 12) };
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(-0.3);
    let brokers = cluster.metrics(Role::Broker);
    load.await_event(0.0);
    let victim = fullest(&brokers);
    let killed = cluster.kill(victim)?;
    let report = load.finish()?;
    let figures = [
        Figure::shown("topics moved", brokers.of(victim, TOPICS)),
        Figure::shown(
            "until the last shard serves again, s",
            takeover(&brokers, &cluster.metrics(Role::Broker), killed),
        ),
        stall(&report, stall_limit),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// The load rises to this `rate` at the event, and is back at the usual one for the last 10 s.
fn overload(stage: &Stage<'_>, rate: u64, seconds: u64) -> Traffic {
    let traffic = Traffic::lasting(stage, seconds + 10);
    let (event, usual) = (traffic.event, traffic.rate);
    let options =
        format!("--step {event}:{rate} --step {}:{usual} --max-pending 500000 --shed", event + seconds);
    Traffic { options, ..traffic }
}

/// The capacity is what the brokers take in their best ten seconds.
pub fn long_overload(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const RATE: u64 = 1_200_000;
    let (mut cluster, traffic) = (with_a_core_each(stage, 3)?, overload(stage, RATE, 60));
    let report = Load::start(stage, &cluster, &traffic)?.finish()?;
    let taken = (0..6).map(|tens| report.receipts_per_second(traffic.after(10 * tens..10 * tens + 10)));
    let (least, capacity) = (taken.clone().fold(f64::MAX, f64::min), taken.fold(0.0, f64::max));
    let figures = [
        Figure::at_most("messages/s taken in the best 10 s", capacity, RATE as f64 / 2.0),
        Figure::at_least("and in the worst 10 s, over that", least / capacity, 0.9),
        Figure::shown("worst stall, s", report.worst_stall_seconds()),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// All three brokers are overloaded, and one of them has lost four fifths of its core.
pub fn starved_in_an_overload(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const SECONDS: u64 = 30;
    const VICTIM: &str = "broker-1";
    let (mut cluster, traffic) = (with_a_core_each(stage, 3)?, overload(stage, 600_000, SECONDS));
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(-0.3);
    let before = cluster.metrics(Role::Broker).of(VICTIM, SHARDS);
    load.await_event(0.0);
    while load.since_event() < SECONDS as f64 {
        cluster.freeze(VICTIM)?;
        sleep(Duration::from_millis(40));
        cluster.thaw(VICTIM)?;
        sleep(Duration::from_millis(10));
    }
    let left = cluster.metrics(Role::Broker).of(VICTIM, SHARDS).zip(before).map(|(now, then)| now / then);
    let report = load.finish()?;
    let figures = [
        Figure::at_most("its shards after 30 s, over those before", left, 0.5),
        Figure::shown("messages/s taken in seconds 2 to 8", report.receipts_per_second(traffic.after(2..8))),
        Figure::shown("and in seconds 22 to 30", report.receipts_per_second(traffic.after(22..30))),
        Figure::shown("worst stall, s", report.worst_stall_seconds()),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}
