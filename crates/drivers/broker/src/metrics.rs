//! The broker's metrics, summed over its lanes. None of these has a label for a topic or a shard.

use topics::Latencies;
use transport::status::Metrics;
use transport::status::prometheus_client::metrics::counter::Counter;
use transport::status::prometheus_client::metrics::family::Family;
use transport::status::prometheus_client::metrics::gauge::Gauge;

use crate::handle::Report;

/// A name, its help, and one lane's value.
type Row<T> = (&'static str, &'static str, fn(&Report) -> T);

#[rustfmt::skip]
const COUNTERS: &[Row<u64>] = &[
    ("published_messages",    "Messages stored",                           |r| r.lane.topics.published_messages),
    ("published_bytes",       "Bytes of messages stored",                  |r| r.lane.topics.published_bytes),
    ("duplicates",            "Resent messages that were already stored",  |r| r.lane.topics.duplicates),
    ("fingerprints_expired",  "Given up because no producer came back",    |r| r.lane.topics.fingerprints_expired),
    ("fingerprints_expired_early", "Given up within a week, for want of memory", |r| r.lane.topics.fingerprints_expired_early),
    ("delivered_messages",    "Messages sent to consumers",                |r| r.lane.topics.delivered_messages),
    ("delivered_bytes",       "Bytes of messages sent to consumers",       |r| r.lane.topics.delivered_bytes),
    ("tail_cache_hits",       "Entries delivered from memory",             |r| r.lane.topics.cache_hits),
    ("tail_cache_misses",     "Entries delivered from a storage node",     |r| r.lane.topics.cache_misses),
    ("tail_cache_fresh_misses", "Those of them under a second old",        |r| r.lane.topics.fresh_misses),
    ("acks",                  "Acks from consumers",                       |r| r.lane.topics.acks),
    ("flat_published_messages", "Messages stored by the flat path",        |r| r.lane.topics.flat_publishes),
    ("flat_delivered_messages", "Messages sent by the flat path",          |r| r.lane.topics.flat_deliveries),
    ("flat_acks",             "Acks that took the flat path",              |r| r.lane.topics.flat_acks),
    ("state_bytes",           "Bytes written to state ledgers",            |r| r.lane.topics.state_bytes),
    ("snapshots",             "Snapshots written to state ledgers",        |r| r.lane.topics.snapshots),
    ("transactions_committed", "Transactions committed",                   |r| r.lane.topics.transactions_committed),
    ("transactions_aborted",  "Transactions aborted",                      |r| r.lane.topics.transactions_aborted),
    ("transactions_timed_out", "Those of them whose time was up",          |r| r.lane.topics.transactions_timed_out),
    ("transaction_conflicts", "Acks of what was acked or held, in transactions", |r| r.lane.topics.transaction_conflicts),
    ("takeovers",             "Shards claimed and opened",                 |r| r.lane.counters.takeovers),
    ("takeover_microseconds", "Time from claim to serving",                |r| r.lane.counters.takeover_time.as_micros() as u64),
    ("shards_lost",           "Shards that another broker claimed",        |r| r.lane.counters.shards_lost),
    ("rolls",                 "Generations rolled",                        |r| r.lane.counters.rolls),
    ("missed_copies",         "Copies of entries that a seat did not get, and must fetch later", |r| r.lane.counters.missed_copies),
    ("merges",                "Merges of old generations",                 |r| r.lane.topics.merges),
    ("compactions",           "Tables that compaction has made",           |r| r.lane.topics.compactions),
    ("compaction_bytes",      "The size of those tables",                  |r| r.lane.topics.compaction_bytes),
    ("cross_rack_written_bytes", "Payload sent to storage nodes in other racks", |r| r.lane.crossings.written_bytes),
    ("cross_rack_read_bytes", "Payload read from them",                    |r| r.lane.crossings.read_bytes),
    ("malformed_frames",      "Frames that closed their connection",       |r| r.sockets.malformed_frames),
    ("kafka_unprotected_messages", "Messages of Kafka's producers without idempotence", |r| r.sockets.unprotected_messages),
    ("overrun_links",         "Storage links closed for not keeping up",   |r| r.sockets.overrun_links),
    ("turns",                 "Turns of the lanes' loops",                 |r| r.sockets.turns),
    ("lane_microseconds",     "Time that the lanes have run",              |r| r.sockets.age.as_micros() as u64),
    ("lane_busy_microseconds", "The part of it that they worked",          |r| r.sockets.busy.as_micros() as u64),
];

#[rustfmt::skip]
const GAUGES: &[Row<usize>] = &[
    ("lanes",             "Threads that serve shards",                   |_| 1),
    ("shards",            "Shards claimed or served",                    |r| r.lane.owned_shards),
    ("lagging_storage_links", "Links to storage nodes that are too far behind to get every entry", |r| r.lane.storage_nodes_left_out),
    ("sick_storage_links", "Links to storage nodes that are avoided as slow", |r| r.lane.storage_nodes_sick),
    ("shards_with_holes", "Shards whose open generation has a seat that is empty or lacks entries", |r| r.lane.shards_with_holes),
    ("shards_starting",   "Shards claimed but not served yet",           |r| r.lane.starting_shards),
    ("shards_stuck",      "Shards that need an operator; see the log",   |r| r.lane.alerts.len() - usize::from(!r.lane.absent_nodes.is_empty())),
    ("shards_forked",     "Those of them whose history etcd has lost",   |r| r.lane.forked_shards),
    ("limits_unconfirmed", "Retentions that a restore has suspended",    |r| r.lane.unconfirmed_limits),
    ("unarchived_generations", "Closed generations that await their upload", |r| r.lane.unarchived_generations),
    ("scrub_damaged_shards", "Shards of which the bucket has lost something; see the log", |r| r.lane.damaged_archives),
    ("topics",            "Topics of the shards served",                 |r| r.lane.topics.topics),
    ("undecided_transactions", "Transactions that hold messages here, counted in each shard", |r| r.lane.undecided_transactions),
    ("producers",         "Attached producers",                          |r| r.lane.topics.producers),
    ("consumers",         "Attached consumers and readers",              |r| r.lane.topics.consumers),
    ("clients",           "Clients' connections",                        |r| r.lane.clients),
    ("throttled_clients", "Connections left unread because of overload", |r| r.sockets.throttled_clients),
    ("storage_links",     "Write links that are up",                     |r| r.lane.storage_nodes_up),
    ("unconfirmed_bytes", "Bytes on their way to storage nodes",         |r| r.lane.unconfirmed_bytes),
    ("tail_cache_bytes",  "Bytes in the tail cache",                     |r| r.lane.topics.tail_cache_bytes),
    ("delayed_entries_tracked", "Delayed entries that are kept track of one by one", |r| r.lane.topics.delayed_entries),
    ("input_bytes",       "Bytes set aside for unfinished frames",       |r| r.sockets.input_bytes),
    ("output_bytes",      "Bytes that clients have not read yet",        |r| r.sockets.output_bytes),
    ("fixed_bytes",       "Bytes charged for topics and their clients",  |r| r.lane.budgets.fixed_bytes),
    ("elastic_bytes",     "Bytes charged for prefetch, acks and waits",  |r| r.lane.budgets.elastic_bytes),
    ("read_bytes",        "Bytes held for reads from storage nodes",     |r| r.lane.topics.read_bytes),
];

pub fn export(reports: &[Report], metrics: &mut Metrics) {
    for (name, help, value) in COUNTERS {
        metrics.counter(&format!("broker_{name}"), help, reports.iter().map(value).sum());
    }
    for (name, help, value) in GAUGES {
        metrics.gauge(&format!("broker_{name}"), help, reports.iter().map(value).sum::<usize>() as u64);
    }
    let longest = reports.iter().map(|report| report.lane.longest_undecided.as_secs()).max().unwrap_or(0);
    metrics.gauge(
        "broker_undecided_transaction_seconds",
        "For how long the oldest transaction has held messages",
        longest,
    );
    let longest = reports.iter().map(|report| report.lane.unarchived_for.as_secs()).max().unwrap_or(0);
    metrics.gauge(
        "broker_unarchived_seconds",
        "For how long the oldest generation has awaited its upload",
        longest,
    );
    let longest = reports.iter().map(|report| report.lane.scrub_age.as_secs()).max().unwrap_or(0);
    let help =
        "Every archived byte has been read within this time; before the first round has ended, its age";
    metrics.gauge("broker_scrub_age_seconds", help, longest);
    let longest = reports.iter().map(|report| report.lane.scrub_late.as_secs()).max().unwrap_or(0);
    metrics.gauge("broker_scrub_late_seconds", "How far the scrub of the bucket is behind its plan", longest);
    let absent = Family::<[(&str, String); 1], Gauge>::default();
    // A family without a series would vanish from the page.
    absent.get_or_create(&[("node", String::new())]).set(0);
    for node in reports.iter().flat_map(|report| &report.lane.absent_nodes) {
        absent.get_or_create(&[("node", node.to_string())]).set(1);
    }
    metrics.add("broker_roll_call_absent", "1 for each storage node that a roll call waits for", absent);
    let limits_hit = Family::<[(&str, String); 1], Counter>::default();
    for (limit, count) in reports
        .iter()
        .flat_map(|report| report.sockets.limits_hit.iter().chain(report.lane.budgets.limits_hit.iter()))
    {
        limits_hit.get_or_create(&[("limit", limit.to_string())]).inc_by(count);
    }
    let help = "Times that a limit refused a request, made one wait, or closed a connection";
    metrics.add("broker_limits_hit", help, limits_hit);
    let latencies =
        reports.iter().map(|report| &report.lane.latencies).fold(Latencies::default(), Latencies::merged);
    let help = "Time from reading a publish to writing its receipt";
    metrics.histogram(
        "broker_publish_seconds",
        help,
        latencies.total.as_secs_f64(),
        latencies.buckets().collect(),
    );
    let last_takeover = reports.iter().map(|report| report.lane.counters.last_takeover.0).max();
    let help = "When a claimed shard was last ready to serve, since 1970";
    metrics.gauge("broker_last_takeover_milliseconds", help, last_takeover.unwrap_or(0));
}
