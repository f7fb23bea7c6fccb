//! A topic's statistics, under Pulsar's names. `msgBacklog` counts entries, as Pulsar's does.

use axum::Json;
use ledger::WallTime;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use topics::admin::{ClientReport, SubscriptionReport, TopicReport};
use topics::{DropReason, Drops, MessageId};

use crate::api::{Answer, Api};
use crate::failure::Failure;
use crate::input::Query;
use crate::owner::without_chain;
use crate::path::Names;

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Options {
    per_partition: Option<bool>,
    exclude_publishers: bool,
    exclude_consumers: bool,
}

pub async fn stats(api: Api, names: Names, Query(options): Query<Options>) -> Answer {
    describe(&single(&api, &names, false).await?, &options).map(Json)
}

pub async fn partitioned(api: Api, names: Names, Query(options): Query<Options>) -> Answer {
    let mut whole = by_partition(&api, &names, without_chain, |report| describe(report, &options)).await?;
    let parts = whole["partitions"].take();
    parts.as_object().into_iter().flatten().for_each(|(_, part)| add(&mut whole, part));
    whole["partitions"] = if options.per_partition == Some(false) { json!({}) } else { parts };
    Ok(Json(whole))
}

pub async fn internal(api: Api, names: Names) -> Answer {
    Ok(Json(describe_ledgers(&single(&api, &names, false).await?)))
}

pub async fn partitioned_internal(api: Api, names: Names) -> Answer {
    by_partition(&api, &names, |_| {}, |report| Ok(describe_ledgers(report))).await.map(Json)
}

async fn by_partition(
    api: &Api,
    names: &Names,
    shorten: fn(&mut TopicReport),
    describe: impl Fn(&TopicReport) -> Result<Value, Failure>,
) -> Result<Value, Failure> {
    let partitions = api.partitions(&names.topic).await?;
    let reports = api.inspect_all(&partitions, false, shorten).await?;
    let described = reports.iter().map(describe).collect::<Result<Vec<_>, _>>()?;
    let parts: Map<_, _> = partitions.iter().map(ToString::to_string).zip(described).collect();
    Ok(json!({ "metadata": { "partitions": parts.len() }, "partitions": parts }))
}

fn describe_ledgers(report: &TopicReport) -> Value {
    let ledgers = report
        .ledgers
        .iter()
        .map(|ledger| json!({ "ledgerId": ledger.number, "entries": ledger.entries, "size": ledger.bytes }));
    let cursor = |subscription: &SubscriptionReport| {
        let cursor = json!({
            "markDeletePosition": subscription.acked_through.to_string(),
            "totalNonContiguousDeletedMessagesRange": subscription.acked_ranges,
            "active": !subscription.consumers.is_empty(),
        });
        (subscription.name.to_string(), cursor)
    };
    json!({
        "numberOfEntries": stored_entries(report),
        "totalSize": stored_bytes(report),
        "currentLedgerEntries": report.ledgers.last().map_or(0, |ledger| ledger.entries),
        "currentLedgerSize": report.ledgers.last().map_or(0, |ledger| ledger.bytes),
        "lastConfirmedEntry": report.last.map_or(MessageId::EARLIEST, |(id, _)| id).to_string(),
        "ledgers": ledgers.collect::<Value>(),
        "compactedLedger": report.compaction.map_or(
            json!({ "ledgerId": -1, "entries": -1, "size": -1 }),
            |table| json!({ "ledgerId": 0, "entries": table.messages, "size": table.bytes }),
        ),
        "cursors": report.subscriptions.iter().map(cursor).collect::<Map<_, _>>(),
    })
}

pub async fn last_message_id(api: Api, names: Names) -> Answer {
    show_last(&names, single(&api, &names, true).await?.last)
}

/// The same for a topic that takes no more messages. None will come after it, however its open transactions end.
pub async fn final_message_id(api: Api, names: Names) -> Answer {
    let report = single(&api, &names, true).await?;
    show_last(&names, report.last_waiting.map(|id| (id, None)).or(report.last))
}

fn show_last(names: &Names, last: Option<(MessageId, Option<u32>)>) -> Answer {
    let (id, batch_size) = last.unwrap_or((MessageId::EARLIEST, None));
    let mut last = json!({ "ledgerId": id.ledger, "entryId": id.entry, "partitionIndex": names.topic.partition_index().map_or(-1, i64::from) });
    if let Some(size) = batch_size {
        last["batchIndex"] = json!(size - 1);
    }
    Ok(Json(last))
}

async fn single(api: &Api, names: &Names, barrier: bool) -> Result<TopicReport, Failure> {
    api.check_single(&names.topic).await?;
    api.inspect(&names.topic, barrier).await
}

fn stored_bytes(report: &TopicReport) -> u64 {
    report.ledgers.iter().map(|ledger| ledger.bytes).sum()
}

fn stored_entries(report: &TopicReport) -> u64 {
    report.ledgers.iter().map(|ledger| ledger.entries).sum()
}

/// For how long a subscription's oldest message has waited. Pulsar has no such figure.
const LAG: &str = "lagSeconds";

/// The age of the oldest message that a durable subscription has not acked, since it was stored. It is -1 if there is none.
const BACKLOG_AGE: &str = "oldestBacklogMessageAgeSeconds";

/// When that message was stored, for a topic and for a subscription. They are -1 too if there is none.
const EARLIEST_TIMES: [&str; 2] = ["earliestMsgPublishTimeInBacklogs", "earliestMsgPublishTimeInBacklog"];

/// The answer to a question about what a report has left out.
fn too_crowded() -> Failure {
    let reason = "the topic has too many clients to describe; ask with `excludePublishers` if they are producers, \
                  or ask for its internalStats";
    Failure::new(axum::http::StatusCode::UNPROCESSABLE_ENTITY, reason)
}

fn describe(report: &TopicReport, options: &Options) -> Result<Value, Failure> {
    if report.omits_consumers || (report.omits_producers && !options.exclude_publishers) {
        return Err(too_crowded());
    }
    let publishers = report.producers.iter().filter(|_| !options.exclude_publishers).map(|producer| {
        with_client(
            &producer.client,
            json!({
                "producerName": producer.name,
                "msgRateIn": producer.rate.messages,
                "msgThroughputIn": producer.rate.bytes,
                "accessMode": if producer.exclusive { "Exclusive" } else { "Shared" },
            }),
        )
    });
    let subscriptions =
        report.subscriptions.iter().map(|each| (each.name.to_string(), describe_subscription(each, options)));
    let backlog =
        report.subscriptions.iter().filter(|each| each.durable).map(|each| each.backlog_bytes).max();
    let durable = report.subscriptions.iter().filter(|each| each.durable);
    let oldest = durable.filter_map(|each| each.oldest_stored_at).min();
    let age = oldest.map(seconds_since);
    Ok(json!({
        BACKLOG_AGE: age.map_or(-1, u64::cast_signed),
        EARLIEST_TIMES[0]: oldest.map_or(-1, |time| time.0.cast_signed()),
        "msgRateIn": report.rates.messages_in,
        "msgThroughputIn": report.rates.bytes_in,
        "msgRateOut": report.rates.messages_out,
        "msgThroughputOut": report.rates.bytes_out,
        "msgInCounter": report.totals.messages_in,
        "bytesInCounter": report.totals.bytes_in,
        "msgOutCounter": report.totals.messages_out,
        "bytesOutCounter": report.totals.bytes_out,
        // As text, so that the statistics of partitions do not add it up.
        "topicLife": report.ordinal.map(|ordinal| ordinal.to_string()),
        "storageSize": stored_bytes(report),
        "backlogSize": backlog.unwrap_or(0),
        "publishers": publishers.collect::<Value>(),
        "subscriptions": subscriptions.collect::<Map<_, _>>(),
    }))
}

/// Adds what producers and consumers have in common.
fn with_client(client: &ClientReport, mut described: Value) -> Value {
    described["clientVersion"] = json!(client.version);
    described["metadata"] = json!(client.properties);
    if let Some(connection) = &client.connection {
        described["appId"] = json!(connection.subject);
        described["address"] = json!(connection.address);
        described["isBehindGateway"] = json!(connection.is_behind_gateway);
        described["connectedSince"] = json!(crate::peek::date_of(connection.since.0));
    }
    described
}

fn seconds_since(time: WallTime) -> u64 {
    transport::Clock::start().now().wall.0.saturating_sub(time.0) / 1000
}

fn by_reason(drops: Drops) -> Value {
    drops.iter().map(|(reason, count)| (reason.name(), count)).collect()
}

fn describe_subscription(report: &SubscriptionReport, options: &Options) -> Value {
    let consumers = report.consumers.iter().filter(|_| !options.exclude_consumers).map(|consumer| {
        with_client(
            &consumer.client,
            json!({
                "consumerName": consumer.name,
                "availablePermits": consumer.permits.min(i32::MAX.into()),
                "unackedMessages": consumer.unacked,
                "lastAckedTimestamp": consumer.last_acked_at.map_or(0, |time| time.0),
            }),
        )
    });
    json!({
        "type": report.kind.as_deref().unwrap_or("None"),
        "durable": report.durable,
        "isDurable": report.durable,
        "subscriptionProperties": report.properties,
        "backlogSize": report.backlog_bytes,
        "backlogMessagesEstimate": report.backlog_messages,
        LAG: report.waiting_since.map_or(0, seconds_since),
        "totalMsgExpired": report.dropped[DropReason::Expired],
        "droppedEntries": report.dropped_entries.map(by_reason),
        "droppedMessagesEstimate": by_reason(report.dropped),
        // Release 0.1.0 has these names for the two estimates.
        "backlogMessages": report.backlog_messages,
        "droppedMessages": by_reason(report.dropped),
        EARLIEST_TIMES[1]: report.oldest_stored_at.map_or(-1, |time| time.0.cast_signed()),
        "msgBacklog": report.backlog,
        "msgRateOut": report.rate.messages,
        "msgThroughputOut": report.rate.bytes,
        "msgBacklogNoDelayed": report.backlog.saturating_sub(report.delayed),
        "msgDelayed": report.delayed,
        "unackedMessages": report.consumers.iter().map(|consumer| consumer.unacked).sum::<u64>(),
        "nonContiguousDeletedMessagesRanges": report.acked_ranges,
        "activeConsumerName": report.consumers.iter().find(|consumer| consumer.active).map(|consumer| &consumer.name),
        "consumers": consumers.collect::<Value>(),
    })
}

/// Adds a partition's statistics to the whole topic's: numbers are summed, lists are joined, and the oldest backlog counts.
fn add(whole: &mut Value, part: &Value) {
    match (whole, part) {
        (Value::Object(whole), Value::Object(part)) => {
            for (name, part) in part {
                let whole = whole.entry(name).or_insert(Value::Null);
                if name == BACKLOG_AGE || name == LAG {
                    *whole = json!(whole.as_i64().max(part.as_i64()));
                } else if EARLIEST_TIMES.contains(&name.as_str()) {
                    *whole =
                        whole.as_u64().into_iter().chain(part.as_u64()).min().map_or(json!(-1), Value::from);
                } else {
                    add(whole, part);
                }
            }
        }
        (Value::Array(whole), Value::Array(part)) => whole.extend_from_slice(part),
        (whole @ Value::Null, _) => *whole = part.clone(),
        (whole, _) => {
            let counts = whole.as_u64().zip(part.as_u64()).map(|(a, b)| json!(a + b));
            let rates = whole.as_f64().zip(part.as_f64()).map(|(a, b)| json!(a + b));
            *whole = counts.or(rates).unwrap_or(whole.take());
        }
    }
}
