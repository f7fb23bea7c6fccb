//! The metrics by namespace, subscription and topic: our own, and Pulsar's, for the dashboards and rules that teams have.
//!
//! However many topics there are, the series are bounded, and every sum over them is whole. What has no series of its
//! own is in one that is labelled `(other)`, or `(all)` in place of the topic.

use std::collections::BTreeMap;
use std::sync::Arc;

use lane::LaneStats;
use topics::admin::Traffic;
use topics::census::{Bounds, Census, Figures, Lag, OTHER};
use topics::{DropReason, DropTotals, Drops};
use transport::status::{Labels, Metrics};

/// A name, its help, and its value.
type Row<T> = (&'static str, &'static str, fn(&T) -> f64);

const ALL_TOPICS: &str = "(all)";

#[rustfmt::skip]
const SERVICES: &[Row<Lag>] = &[
    ("backlog_entries",  "Unacked entries, in all the topics that have the subscription",  |l| l.backlog.entries as f64),
    ("backlog_messages", "An estimate of the unacked messages in them",                    |l| l.backlog.messages as f64),
    ("backlog_bytes",    "An estimate of their size",                                      |l| l.backlog.bytes as f64),
    ("backlog_seconds",  "For how long the oldest has waited since it was stored, or due", |l| seconds(l.millis)),
    ("consumers",        "Attached consumers",                                             |l| l.consumers as f64),
];

#[rustfmt::skip]
const PULSAR_TOPICS: &[Row<Figures>] = &[
    ("subscriptions_count",  "Durable subscriptions",              |f| f.lag().subscriptions as f64),
    ("producers_count",      "Attached producers",                 |f| f.load.producers as f64),
    ("consumers_count",      "Attached consumers and readers",     |f| f.load.consumers as f64),
    ("rate_in",              "Messages stored in a second",        |f| rounded(f.load.rates.messages_in)),
    ("rate_out",             "Messages delivered in a second",     |f| rounded(f.load.rates.messages_out)),
    ("throughput_in",        "Bytes stored in a second",           |f| rounded(f.load.rates.bytes_in)),
    ("throughput_out",       "Bytes delivered in a second",        |f| rounded(f.load.rates.bytes_out)),
    ("storage_size",         "Bytes kept, of one copy",            |f| f.load.stored_bytes as f64),
    ("storage_logical_size", "The same",                           |f| f.load.stored_bytes as f64),
    ("storage_backlog_size", "Bytes of the largest backlog",       |f| f.load.backlog_bytes as f64),
    ("storage_backlog_age_seconds", "The longest wait of a message", |f| seconds(f.lag().millis)),
    ("msg_backlog",          "Unacked entries of all subscriptions", |f| f.lag().backlog.entries as f64),
];

/// Only single topics have these, since a sum would fall whenever a shard moves.
#[rustfmt::skip]
const PULSAR_COUNTERS: &[Row<Traffic>] = &[
    ("in_messages_total",  "Messages stored",    |t| t.messages_in as f64),
    ("in_bytes_total",     "Bytes stored",       |t| t.bytes_in as f64),
    ("out_messages_total", "Messages delivered", |t| t.messages_out as f64),
    ("out_bytes_total",    "Bytes delivered",    |t| t.bytes_out as f64),
];

#[rustfmt::skip]
const PULSAR_SUBSCRIPTIONS: &[Row<Lag>] = &[
    ("back_log",            "Unacked entries",                     |l| l.backlog.entries as f64),
    ("back_log_no_delayed", "Those that do not wait for their time", |l| (l.backlog.entries - l.delayed) as f64),
    ("delayed",             "Those that do",                       |l| l.delayed as f64),
    ("unacked_messages",    "Those that are with consumers",       |l| l.lent as f64),
    ("consumers_count",     "Attached consumers",                  |l| l.consumers as f64),
    ("msg_rate_out",        "Messages delivered in a second",      |l| rounded(l.delivered.messages)),
    ("msg_throughput_out",  "Bytes delivered in a second",         |l| rounded(l.delivered.bytes)),
    ("total_msg_expired",   "About how many messages have expired", |l| l.expired as f64),
];

pub fn export(lanes: &[LaneStats], metrics: &mut Metrics) {
    let census = Census::of_all(lanes.iter().flat_map(|lane| lane.censuses.iter()), Bounds::OF_BROKER);
    export_services(&census, metrics);
    export_drops(&census, lanes, metrics);
    export_as_pulsar(&census, metrics);
}

fn export_services(census: &Census, metrics: &mut Metrics) {
    let nothing = Lag::default();
    let mut services: BTreeMap<(&str, &str), _> = [((OTHER, OTHER), &nothing)].into();
    services
        .extend(census.services().map(|(namespace, name, lag)| ((namespace.as_str(), name.as_str()), lag)));
    let rows = services
        .into_iter()
        .map(|((namespace, name), lag)| (labels(&[("namespace", namespace), ("subscription", name)]), lag));
    export_rows("ledgerline_subscription_", SERVICES, &rows.collect::<Vec<_>>(), metrics);
}

fn export_drops(census: &Census, lanes: &[LaneStats], metrics: &mut Metrics) {
    let help = "Unacked entries that were dropped on purpose";
    let rows = rows_of_drops(census, lanes, |totals| totals.entries);
    metrics.table("ledgerline_subscription_dropped_entries_total", help, rows);
    let rows = rows_of_drops(census, lanes, |totals| totals.messages);
    metrics.table("ledgerline_subscription_dropped_messages_total", "An estimate of their messages", rows);
}

fn rows_of_drops(
    census: &Census,
    lanes: &[LaneStats],
    pick: fn(DropTotals) -> Drops,
) -> Vec<(Arc<Labels>, f64)> {
    let services = census.services().map(|(namespace, name, _)| (namespace.as_str(), name.as_str()));
    let mut counts: BTreeMap<_, _> =
        services.chain([(OTHER, OTHER)]).map(|it| (it, Drops::default())).collect();
    for ((namespace, name), totals) in lanes.iter().flat_map(|lane| lane.dropped.iter()) {
        *counts.entry((namespace, name)).or_default() += pick(totals);
    }
    let rows = counts.into_iter().flat_map(|((namespace, name), drops)| {
        // An alert sees a counter's first rise only if that was there before.
        let is_shown = |&(reason, count): &_| {
            count > 0 || matches!(reason, DropReason::Expired | DropReason::BacklogLimit)
        };
        drops.iter().filter(is_shown).map(move |(reason, count)| {
            (
                labels(&[("namespace", namespace), ("subscription", name), ("reason", reason.name())]),
                count as f64,
            )
        })
    });
    rows.collect()
}

fn export_as_pulsar(census: &Census, metrics: &mut Metrics) {
    let (mut counts, mut topics, mut totals, mut subscriptions) = (vec![], vec![], vec![], vec![]);
    for (namespace, figures) in &census.0 {
        let within = [("cluster", admin_api::cluster_name()), ("namespace", namespace.as_str())];
        counts.push((labels(&within), figures.sum.load.topics as f64));
        let listed = figures.topics.iter().map(|it| (it.name.as_str(), &it.figures, Some(&it.totals)));
        let summed = figures.topics.is_empty().then_some((ALL_TOPICS, &figures.sum, None));
        for (topic, figures, own_totals) in listed.chain(summed) {
            let of_topic = [within[0], within[1], ("topic", topic)];
            topics.push((labels(&of_topic), figures));
            totals.extend(own_totals.map(|own| (labels(&of_topic), own)));
            for (name, lag) in &figures.lags {
                subscriptions.push((labels(&[&of_topic[..], &[("subscription", name)]].concat()), lag));
            }
        }
    }
    metrics.table("pulsar_topics_count", "Topics, each partition by itself", counts);
    export_rows("pulsar_", PULSAR_TOPICS, &topics, metrics);
    export_rows("pulsar_", PULSAR_COUNTERS, &totals, metrics);
    export_rows("pulsar_subscription_", PULSAR_SUBSCRIPTIONS, &subscriptions, metrics);
}

fn export_rows<T>(prefix: &str, kinds: &[Row<T>], rows: &[(Arc<Labels>, &T)], metrics: &mut Metrics) {
    for (name, help, value) in kinds {
        let rows = rows.iter().map(|(labels, figures)| (Arc::clone(labels), value(figures)));
        metrics.table(&format!("{prefix}{name}"), help, rows);
    }
}

fn labels(pairs: &[(&'static str, &str)]) -> Arc<Labels> {
    Arc::new(pairs.iter().map(|&(label, value)| (label, value.into())).collect())
}

fn seconds(millis: u64) -> f64 {
    millis as f64 / 1000.0
}

fn rounded(rate: f32) -> f64 {
    (f64::from(rate) * 1000.0).round() / 1000.0
}
