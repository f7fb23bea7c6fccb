//! A topic or a feed over all its partitions, with one row for each process that consumes it. Pulsar has no such route.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use axum::Json;
use ledger::WallTime;
use records::TopicName;
use serde::Serialize;
use topics::admin::{ConsumerReport, SubscriptionReport, TopicReport, Traffic};

use crate::api::Api;
use crate::failure::Failure;
use crate::owner::without_chain;
use crate::path::Names;

const CONSUMERS_MAX: usize = 1000;
const WORST_PARTITIONS: usize = 10;

/// It borrows from the partitions' reports.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Summary<'a> {
    rates: Traffic<f32>,
    stored_bytes: u64,
    producers: usize,
    subscriptions: Vec<Subscription<'a>>,
    /// The longest silent first.
    consumers: Vec<Consumer<'a>>,
    /// Whether there are more consumers than those.
    omits_consumers: bool,
    /// Those whose oldest message has waited longest.
    worst_partitions: Vec<Lag<'a>>,
}

#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
struct Subscription<'a> {
    name: &'a str,
    kind: Option<&'a str>,
    consumers: usize,
    backlog: u64,
    bytes: u64,
    delayed: u64,
    waiting_since: Option<WallTime>,
}

/// What a process's consumers of several partitions have in common. Every stock client gives them one name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "camelCase")]
struct Identity<'a> {
    subscription: &'a str,
    name: &'a str,
    client_version: &'a str,
    subject: Option<&'a str>,
    address: Option<&'a str>,
    is_behind_gateway: bool,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Consumer<'a> {
    #[serde(flatten)]
    identity: Identity<'a>,
    partitions: u64,
    unacked: u64,
    connected_at: Option<WallTime>,
    last_acked_at: Option<WallTime>,
    /// For how long it has held messages and acked none, on the partition where that is longest. It is `None` if it
    /// holds none, or if the cluster's level does not tell.
    silent_seconds: Option<u64>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Lag<'a> {
    topic: &'a TopicName,
    subscription: &'a str,
    backlog: u64,
    waiting_since: WallTime,
}

pub(crate) async fn serve(api: Api, names: Names) -> Result<Json<serde_json::Value>, Failure> {
    let members = api.members(&names.topic).await?;
    let reports = inspect(&api, &members).await?;
    Ok(Json(serde_json::json!(Summary::of(&members, &reports))))
}

/// The reports of these partitions, without what a summary does not need.
pub async fn inspect(api: &Api, members: &[TopicName]) -> Result<Vec<TopicReport>, Failure> {
    api.inspect_all(members, false, without_chain).await
}

impl<'a> Summary<'a> {
    /// Each of the `members` has its report at the same place.
    pub fn of(members: &'a [TopicName], reports: &'a [TopicReport]) -> Self {
        let now = transport::Clock::start().now().wall;
        let (mut subscriptions, mut consumers) = (BTreeMap::<&str, Subscription>::new(), BTreeMap::new());
        let mut lags = Vec::new();
        for (topic, report) in members.iter().zip(reports) {
            for part in &report.subscriptions {
                subscriptions.entry(&part.name).or_default().add(part);
                for consumer in &part.consumers {
                    let identity = Identity::of(part, consumer);
                    consumers
                        .entry(identity)
                        .or_insert_with(|| Consumer::new(identity))
                        .add(part, consumer, now);
                }
                let (subscription, backlog) = (&*part.name, part.backlog_messages);
                lags.extend(part.waiting_since.map(|waiting_since| Lag {
                    topic,
                    subscription,
                    backlog,
                    waiting_since,
                }));
            }
        }
        for identity in consumers.keys() {
            subscriptions.entry(identity.subscription).or_default().consumers += 1;
        }
        let mut consumers = Vec::from_iter(consumers.into_values());
        consumers.sort_by_key(|consumer| Reverse(consumer.silent_seconds.unwrap_or(0)));
        let omits_consumers =
            consumers.len() > CONSUMERS_MAX || reports.iter().any(|report| report.omits_consumers);
        consumers.truncate(CONSUMERS_MAX);
        lags.sort_by_key(|lag| lag.waiting_since);
        lags.truncate(WORST_PARTITIONS);
        let rate = |of: fn(&Traffic<f32>) -> f32| reports.iter().map(|report| of(&report.rates)).sum();
        Self {
            rates: Traffic {
                messages_in: rate(|it| it.messages_in),
                bytes_in: rate(|it| it.bytes_in),
                messages_out: rate(|it| it.messages_out),
                bytes_out: rate(|it| it.bytes_out),
            },
            stored_bytes: reports.iter().flat_map(|report| &report.ledgers).map(|ledger| ledger.bytes).sum(),
            producers: reports.iter().map(|report| report.producers.len()).sum(),
            subscriptions: subscriptions.into_values().collect(),
            consumers,
            omits_consumers,
            worst_partitions: lags,
        }
    }
}

impl<'a> Subscription<'a> {
    fn add(&mut self, part: &'a SubscriptionReport) {
        self.name = &part.name;
        self.kind = self.kind.or(if part.durable { part.kind.as_deref() } else { Some("Reader") });
        self.backlog += part.backlog_messages;
        self.bytes += part.backlog_bytes;
        self.delayed += part.delayed;
        self.waiting_since = earlier(self.waiting_since, part.waiting_since);
    }
}

impl<'a> Identity<'a> {
    fn of(subscription: &'a SubscriptionReport, consumer: &'a ConsumerReport) -> Self {
        let connection = consumer.client.connection.as_ref();
        Self {
            subscription: &subscription.name,
            name: &consumer.name,
            client_version: &consumer.client.version,
            subject: connection.and_then(|it| it.subject.as_deref()),
            address: connection.and_then(|it| it.address.as_deref()),
            is_behind_gateway: connection.is_some_and(|it| it.is_behind_gateway),
        }
    }
}

impl<'a> Consumer<'a> {
    fn new(identity: Identity<'a>) -> Self {
        Self {
            identity,
            partitions: 0,
            unacked: 0,
            connected_at: None,
            last_acked_at: None,
            silent_seconds: None,
        }
    }

    fn add(&mut self, subscription: &SubscriptionReport, part: &ConsumerReport, now: WallTime) {
        let connected_at = part.client.connection.as_ref().map(|connection| connection.since);
        self.partitions += 1;
        self.unacked += part.unacked;
        self.connected_at = earlier(self.connected_at, connected_at);
        self.last_acked_at = self.last_acked_at.max(part.last_acked_at);
        // It cannot have held a message since before it came, or since before any was waiting.
        if let Some(connected_at) = connected_at.filter(|_| part.unacked > 0) {
            let since = [part.last_acked_at, subscription.waiting_since]
                .into_iter()
                .flatten()
                .fold(connected_at, Ord::max);
            self.silent_seconds = self.silent_seconds.max(Some(now.0.saturating_sub(since.0) / 1000));
        }
    }
}

fn earlier(one: Option<WallTime>, other: Option<WallTime>) -> Option<WallTime> {
    one.into_iter().chain(other).min()
}
