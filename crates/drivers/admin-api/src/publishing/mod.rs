//! Publishing by Pulsar's REST call.
//!
//! The broker that gets a request becomes an ordinary producer of the topic's owner, with the caller's token. So rights,
//! quotas, schemas, feeds and deduplication hold as for any producer, and a message's ID is the same durable receipt.
//! See `journal/http-publishing.md`.

mod link;
mod messages;
mod producer;
mod routes;
mod standing;

use axum::Json;
use axum::http::StatusCode;
use axum::routing::MethodFilter;
use metadata::catalogue::{Work, topics};
use pulsar_wire::MessageId;
use records::TopicName;
use serde_json::{Value, json};
use tokio::time::Instant;

pub use self::link::close_idle_links;
use self::messages::Messages;
use self::routes::Router;
pub use self::standing::close_idle_producers;
use crate::api::Api;
use crate::failure::Failure;
use crate::input::Body;
use crate::owner::for_each;
use crate::path::Names;
use crate::route::{Methods, Routes};

/// Pulsar's code for a message that has no receipt.
const NO_RECEIPT: u8 = 2;

type Receipts = Result<(StatusCode, Json<Value>), Failure>;

pub fn routes() -> Routes {
    let path = "/topics/{domain}/{tenant}/{namespace}/{topic}";
    let (post, work) = (MethodFilter::POST, Work::Publish);
    Routes::new()
        .route(path, Methods::default().on(post, work, to_topic))
        .route(&format!("{path}/partitions/{{partition}}"), Methods::default().on(post, work, to_partition))
}

async fn to_topic(api: Api, names: Names, Body(messages): Body<Messages, true>) -> Receipts {
    publish(&api, &names.topic, None, messages).await
}

async fn to_partition(api: Api, names: Names, Body(messages): Body<Messages, true>) -> Receipts {
    publish(&api, &names.topic, Some(names.get("partition")?), messages).await
}

async fn publish(api: &Api, topic: &TopicName, chosen: Option<u32>, mut request: Messages) -> Receipts {
    let deadline = Instant::now() + api.broker.patience();
    if topic.is_of_coordinators() {
        return Err(Failure::refused(format!("{topic} stands for the coordinators, and takes no messages")));
    }
    let messages = request.take_checked()?;
    let schema = request.schema(api, topic, &messages).await?;
    let partitions = match standing::has_any(topic) {
        true => 0,
        false => topics::partitions(&api.store, &topic.path(), chosen.is_none()).await?,
    };
    if let Some(index) = chosen.filter(|&index| index >= partitions) {
        return Err(Failure::missing(format!(
            "{topic} has {partitions} partitions, and none is number {index}"
        )));
    }
    let router = &Router { api, topic, partitions, chosen, name: request.producer_name(), schema };
    let messages = &messages;
    let outcomes = for_each(router.sort(messages, deadline).await?, |(route, places)| async move {
        let mut producer = router.producer(&route, places.iter().map(|&place| &messages[place]).collect())?;
        let failure = producer.publish(deadline).await.err();
        // The rest of it has a copy of the schema.
        Ok((places, (producer.topic, producer.receipts, producer.schema_version), failure))
    });

    let (mut results, mut status) = (vec![Value::Null; messages.len()], StatusCode::OK);
    let mut answer = json!({ "schemaVersion": -1 });
    for (places, (member, receipts, schema_version), failure) in outcomes.await? {
        for (index, place) in places.into_iter().enumerate() {
            results[place] = result(receipts.get(index), &member, failure.as_ref());
        }
        if let Some(version) = schema_version {
            answer["schemaVersion"] = version.into();
        }
        // Pulsar answers 200 even so. But a device that looks only at the status would then lose messages.
        // And one partition's refusal must not hide that another's messages may be stored.
        if let Some(failure) = failure.filter(|_| status != StatusCode::SERVICE_UNAVAILABLE) {
            status = failure.status;
            answer["reason"] = failure.reason().into();
        }
    }
    answer["messagePublishResults"] = results.into();
    Ok((status, Json(answer)))
}

fn result(receipt: Option<&MessageId>, topic: &TopicName, failure: Option<&Failure>) -> Value {
    let Some(MessageId { ledger, entry, .. }) = receipt else {
        return json!({ "messageId": null, "errorCode": NO_RECEIPT, "errorMsg": failure.map(Failure::reason) });
    };
    let partition = topic.partition_index().map_or(-1, i64::from);
    json!({ "messageId": format!("{ledger}:{entry}:{partition}"), "errorCode": 0, "errorMsg": null })
}
