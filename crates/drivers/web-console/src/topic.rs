//! One topic: its owner's report, and from etcd where each ledger of its chain is kept.

use std::sync::Arc;
use std::time::Duration;

use admin_api::summary::{self, Summary};
use admin_api::{Api, Failure};
use axum::extract::Query;
use axum::{Extension, Json};
use ledger::{ClosedGeneration, Holder, Seat, ShardId};
use metadata::catalogue::feeds;
use metadata::seats;
use records::{Sharding, TopicName};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;
use topics::admin::{LedgerReport, ProducerReport, SubscriptionReport};

use crate::Console;
use crate::lock::lock;
use crate::watched::Records;

const PATIENCE: Duration = Duration::from_secs(4);
const PRODUCERS_SHOWN: usize = 100;

#[derive(Deserialize)]
pub struct Name {
    name: String,
}

pub async fn serve(
    api: Api,
    console: Extension<Arc<Console>>,
    Query(Name { name }): Query<Name>,
) -> Result<Json<Value>, Failure> {
    let topic = TopicName::parse(&name).map_err(Failure::refused)?;
    let shard = ShardId::of_topic(topic.as_str(), api.store.settings().shards);
    let late =
        |_| Failure::unavailable(format!("its shard, {shard}, is between owners, or etcd does not answer"));
    timeout(PATIENCE, describe(&api, &console, &topic)).await.map_err(late)?.map(Json)
}

/// A topic from before there were feeds may be named like one, and is placed otherwise.
async fn shard_of(api: &Api, topic: &TopicName) -> Result<ShardId, Failure> {
    let mut sharding = Sharding::new(api.store.settings().shards);
    if let Some(whole) = topic.parent().filter(|_| sharding.is_feeds(topic)) {
        sharding.set_partitions(&whole.path().into(), Some(api.members(&whole).await?.len() as u32));
    }
    Ok(sharding.shard_of(topic))
}

async fn describe(api: &Api, console: &Console, topic: &TopicName) -> Result<Value, Failure> {
    let members = api.members(topic).await?;
    if members[0] != *topic {
        let reports = summary::inspect(api, &members).await?;
        return Ok(
            json!({ "topic": topic, "partitions": members.len(), "summary": Summary::of(&members, &reports) }),
        );
    }
    let shard = shard_of(api, topic).await?;
    let report = api.inspect(topic, false).await?;
    let closed = seats::history(&api.store, shard).await?;
    let feeds = feeds::all(&api.store, topic.namespace()).await?;
    let whole = api.whole_of(topic).await?;
    let records = lock(&console.records);
    let record = records.shards.get(&shard);
    let open = record.and_then(|record| record.open.as_ref());
    let link = |ledger: &LedgerReport| {
        let closed = ledger::volume::place_in(&closed, ledger.generation).map(|at| &closed[at]);
        let copies = match (closed, open.filter(|open| open.id == ledger.generation)) {
            (Some(closed), _) => copies(closed, &records),
            (None, Some(open)) => open
                .seats
                .iter()
                .map(|seat| copy(seat.as_ref().map(Seat::holder).as_ref(), &records))
                .collect(),
            // It was trimmed since the report, or opened since the watch last spoke.
            (None, None) => Vec::new(),
        };
        json!({ "ledger": ledger, "closedAt": closed.map(|closed| closed.closed_at), "copies": copies })
    };
    Ok(json!({
        "topic": topic,
        "whole": Some(&whole).filter(|&whole| whole != topic),
        "feed": feeds.iter().find(|feed| records::feed::covers(feed, &whole.path())),
        "summary": Summary::of(&members, std::slice::from_ref(&report)),
        "shard": shard,
        "epoch": record.map(|record| record.epoch),
        "owner": record.map(|record| &record.owner.name),
        "chain": report.ledgers.iter().map(link).collect::<Value>(),
        "rates": report.rates,
        "producers": report.producers.len(),
        "hottest": hottest(&report.producers),
        "subscriptions": report.subscriptions.iter().map(subscription).collect::<Value>(),
    }))
}

fn subscription(report: &SubscriptionReport) -> Value {
    json!({
        "name": report.name,
        "kind": if report.durable { report.kind.as_deref() } else { Some("Reader") },
        "consumers": report.consumers.len(),
        // As text, because JavaScript would round a ledger's number.
        "ackedThrough": (report.acked_through.entry >= 0).then(|| report.acked_through.to_string()),
        "delayed": report.delayed,
        "backlog": report.backlog_messages,
        "bytes": report.backlog_bytes,
        "waitingSince": report.waiting_since,
        "dropped": report.dropped.iter().map(|(reason, count)| (reason.name(), count)).collect::<Value>(),
    })
}

fn hottest(producers: &[ProducerReport]) -> Value {
    let mut producers: Vec<_> = producers.iter().collect();
    producers.sort_by(|first, second| second.rate.messages.total_cmp(&first.rate.messages));
    let row = |it: &ProducerReport| json!({ "name": it.name, "client": it.client.version, "connection": it.client.connection, "rate": it.rate });
    producers.into_iter().take(PRODUCERS_SHOWN).map(row).collect()
}

fn copies(closed: &ClosedGeneration, records: &Records) -> Vec<Value> {
    let holders = closed.seats.iter().map(Option::as_ref).chain(closed.extra_holders.iter().map(Some));
    let mut copies: Vec<_> = holders.map(|holder| copy(holder, records)).collect();
    closed.repairs.iter().for_each(|repair| copies[repair.seat]["movingTo"] = json!(repair.target.node));
    copies
}

fn copy(holder: Option<&Holder>, records: &Records) -> Value {
    let is_gone =
        |holder: &Holder| records.storage.get(&holder.node).is_none_or(|node| node.has_lost(holder.disk));
    json!({ "node": holder.map(|holder| &holder.node), "isGone": holder.is_none_or(is_gone) })
}
