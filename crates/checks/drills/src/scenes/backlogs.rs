//! Subscriptions fall behind. They must catch up, and the others must hardly notice.

use anyhow::{Context, Result};
use ledgerline::manifest::Role;

use crate::cluster::Cluster;
use crate::confine::on_one_core;
use crate::limits::{broker_memory, stall, with_basics};
use crate::load::{BACKLOG_MESSAGE_BYTES, Load, MESSAGE_BYTES, Traffic};
use crate::score::Figure;
use crate::stage::Stage;

/// How many the load has on each topic, unless it is told otherwise.
const SUBSCRIPTIONS: f64 = 3.0;

pub fn catch_up(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let memory_mb = stage.args.storage_memory;
    // A node that is sized for more than it may use is killed.
    let sizing = format!("--set storage:memory_bytes={}", memory_mb * 1_000_000);
    let flags = if stage.args.init.is_none() && !stage.args.unconfined { sizing.as_str() } else { "" };
    let (mut cluster, mut traffic) =
        (Cluster::lay_out_with(stage, 6, 5, flags)?, Traffic::lasting(stage, 40));
    let nodes = cluster.names(Role::Storage);
    if !stage.args.unconfined {
        nodes.iter().try_for_each(|name| cluster.limit_memory(name, memory_mb * 1_000_000))?;
    }
    cluster.start_all_but(&[])?;
    let backlog_mb = 3 * nodes.len() as u64 * memory_mb;
    traffic.options = format!("--backlog-mb {backlog_mb} --backlog-message-bytes {BACKLOG_MESSAGE_BYTES}");
    read_backlog(stage, cluster, traffic)
}

/// Its backlog is of small messages, and on most topics only a few, so it costs the brokers far more for each byte.
pub fn short_absence(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    read_backlog(stage, Cluster::up_with_six(stage)?, Traffic::lasting(stage, 10))
}

/// One subscription on every topic begins to read at the event.
fn read_backlog(stage: &Stage<'_>, mut cluster: Cluster, mut traffic: Traffic) -> Result<Vec<Figure>> {
    traffic.options += &format!(
        " --subscription routing:key-shared --subscription alerting:shared \
         --subscription billing:failover:receipts:start={}",
        traffic.event
    );
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(-0.3);
    let before = cluster.metrics(Role::Broker);
    let report = load.finish()?;

    let catch_up = report.catch_ups.get("billing").context("nothing was read")?;
    let span = catch_up.span().start..catch_up.span().end.min(traffic.end);
    let live_bytes = (stage.args.rate * MESSAGE_BYTES) as f64;
    let misses =
        cluster.metrics(Role::Broker).growth(&before, "ledgerline_broker_tail_cache_fresh_misses_total");
    let live_deliveries = 2.0 * report.receipts_per_second(span.clone()) * span.clone().count() as f64;
    let quiet = report.publish_p99_ms(traffic.quiet());
    let figures = [
        // So every delivery to a live subscription is of a fresh message.
        stall(&report, 1.0),
        Figure::shown("backlog read, MB", catch_up.payload_bytes as f64 / 1e6),
        // The backlog is spread as the live load is, and this counts until the slowest reader is done.
        Figure::at_least(
            "at MB/s",
            catch_up.payload_bytes as f64 / 1e6 / catch_up.seconds,
            2.0 * live_bytes / 1e6,
        ),
        Figure::near_quiet("publish p99 meanwhile, ms", report.publish_p99_ms(span), quiet, 1.2),
        Figure::at_least(
            "live deliveries from the cache, %",
            misses.map(|misses| 100.0 * (1.0 - misses / live_deliveries)),
            99.0,
        ),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// The slow topics have a three-hundredth of the traffic, and only their subscription reads from storage.
pub fn slow_backlog(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let mut cluster = Cluster::up(stage)?;
    let traffic = Traffic { event: 35, end: 38, ..Traffic::lasting(stage, 0) };
    let options = format!("--subscription late:exclusive:start={}", traffic.event);
    let slow = Traffic { prefix: "slow", topics: 36, rate: traffic.rate / 300, options, ..traffic };
    let load = Load::start(stage, &cluster, &traffic)?;
    let slow_load = Load::start(&Stage { dir: stage.dir.join("slow"), ..*stage }, &cluster, &slow)?;
    slow_load.await_event(-0.3);
    let before = cluster.metrics(Role::Storage);
    let (report, slow_report) = (load.finish()?, slow_load.finish()?);
    slow_report.verify()?;

    let own = slow_report.catch_ups.get("late").context("nothing was read")?.payload_bytes as f64;
    let read = cluster.metrics(Role::Storage).growth(&before, "ledgerline_storage_disk_read_bytes_total");
    let figures = [
        Figure::shown("backlog read, MB", own / 1e6),
        // The youngest entries are still in memory.
        Figure::at_least("bytes read from disk for each of its own", read.map(|read| read / own), 0.5),
        Figure::at_most("the same", read.map(|read| read / own), 2.0),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// The brokers share one core, so that the load can be twice what they carry. A first load finds out what that is.
pub fn drain(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const SECONDS: u64 = 8;
    let mut cluster = Cluster::lay_out(stage, 3, 5)?;
    cluster.start_role(Role::Meta, &[])?;
    cluster.start_role(Role::Storage, &[])?;
    on_one_core(|| cluster.start_role(Role::Broker, &[]))?;
    let capacity = measure_capacity(stage, &cluster)?;
    let mut traffic = Traffic { rate: (0.4 * capacity) as u64, ..Traffic::lasting(stage, 4 * SECONDS) };
    let (begins, ends, live) = (traffic.event, traffic.event + SECONDS, traffic.rate);
    let overload = 2 * capacity as u64;
    traffic.options =
        format!("--step {begins}:{overload} --step {ends}:{live} --max-pending {}", overload * SECONDS);
    let report = Load::start(stage, &cluster, &traffic)?.finish()?;

    // What has fallen due and has not reached every subscription, whether it waits in a client or on a disk.
    let backlog_at = |second: u64| {
        let offered = live * (second - SECONDS) + overload * SECONDS;
        offered as f64 - report.deliveries(0..second) as f64 / SUBSCRIPTIONS
    };
    // The second in which it ends is only partly used.
    let last = (ends + 1..=traffic.end).take_while(|&second| backlog_at(second) > live as f64 / 4.0).last();
    let last = last.unwrap_or(ends + 1);
    let drained_per_second = (backlog_at(ends) - backlog_at(last)) / (last - ends) as f64;
    let figures = [
        Figure::shown("capacity, messages/s", capacity),
        Figure::shown("backlog when the overload ends", backlog_at(ends)),
        Figure::at_least(
            "spare capacity that drains it, %",
            100.0 * drained_per_second / (capacity - live as f64),
            70.0,
        ),
        Figure::shown("delivery p99 at the end, ms", report.delivery_p99_ms(traffic.end - 2..traffic.end)),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

/// The messages a second that reach every subscription, when far more are offered.
fn measure_capacity(stage: &Stage<'_>, cluster: &Cluster) -> Result<f64> {
    let options = "--max-pending 200000 --shed".to_owned();
    let flood = Traffic { prefix: "flood", rate: 800_000, options, ..Traffic::lasting(stage, 0) };
    let report = Load::start(&Stage { dir: stage.dir.join("flood"), ..*stage }, cluster, &flood)?.finish()?;
    report.verify()?;
    Ok(report.deliveries(flood.quiet()) as f64 / SUBSCRIPTIONS / flood.quiet().count() as f64)
}

/// The topics are few, so that each has far more for the hung consumer than a subscription can keep in memory.
pub fn hung_consumer(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    const SECONDS: u64 = 30;
    let mut cluster = Cluster::up(stage)?;
    let mut traffic = Traffic { topics: 4, ..Traffic::lasting(stage, SECONDS + 10) };
    let hang = traffic.after(0..SECONDS);
    traffic.options = format!("--producers 64 --subscription routing:key-shared:consumers=2:hang={hang:?}");
    let report = Load::start(stage, &cluster, &traffic)?.finish()?;

    let rate_in =
        |seconds: std::ops::Range<u64>| report.deliveries(seconds.clone()) as f64 / seconds.count() as f64;
    let figures = [
        Figure::at_least(
            "the others' deliveries meanwhile, %",
            100.0 * rate_in(hang) / rate_in(traffic.quiet()),
            98.0,
        ),
        stall(&report, 1.5),
        broker_memory(&report),
    ];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}
