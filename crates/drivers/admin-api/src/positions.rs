//! Finding a message's ID by its time, and the size of what follows an ID. With those an operator decides where to skip to.

use ::topics::MessageId;
use ::topics::admin::{Outcome, Verb};
use axum::Json;
use records::TopicName;
use serde::Deserialize;
use serde_json::json;

use crate::api::{Answer, Api};
use crate::failure::Failure;
use crate::input::Body;
use crate::path::{Names, TOPIC};
use crate::route::{Routes, get, put};

pub fn routes() -> Routes {
    Routes::new()
        .route(&format!("{TOPIC}/messageid/{{time}}"), get(id_at))
        .route(&format!("{TOPIC}/backlogSize"), put(size_after))
}

/// The ID and the publish time of the entry so many `steps` after a place.
async fn entry_at(
    api: &Api,
    topic: &TopicName,
    place: MessageId,
    steps: i64,
) -> Result<Option<(MessageId, u64)>, Failure> {
    let Outcome::Entry(id, bytes) = api.ask(topic, Verb::PeekFrom { place, steps }).await? else {
        return Ok(None);
    };
    Ok(Some((id, message::Metadata::of_body(&bytes).map_err(Failure::refused)?.publish_time)))
}

/// The first entry that was published at a time or later, or else the place after the last.
async fn id_at(api: Api, names: Names) -> Answer {
    let (topic, time) = (&names.topic, names.get::<u64>("time")?);
    api.check_single(topic).await?;
    let found = match entry_at(&api, topic, MessageId::EARLIEST, 0).await? {
        None => MessageId::EARLIEST,
        Some((first, published)) if published >= time => first,
        Some((first, _)) => {
            // Each step is from an ID and not from the start, which retention may move meanwhile.
            let (mut earlier, mut steps, mut is_growing) = (first, 1, true);
            while steps > 0 {
                let next =
                    entry_at(&api, topic, earlier, steps).await?.filter(|&(_, published)| published < time);
                earlier = next.map_or(earlier, |(id, _)| id);
                is_growing &= next.is_some();
                steps = if is_growing { steps * 2 } else { steps / 2 };
            }
            entry_at(&api, topic, earlier, 1).await?.map_or(after(earlier), |(id, _)| id)
        }
    };
    let partition = topic.partition_index().map_or(-1, i64::from);
    Ok(Json(json!({ "ledgerId": found.ledger, "entryId": found.entry, "partitionIndex": partition })))
}

/// The place that follows an entry. It need not be the next entry's ID.
fn after(id: MessageId) -> MessageId {
    MessageId { entry: id.entry.saturating_add(1), ..id }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Named {
    ledger_id: i64,
    entry_id: i64,
}

/// An estimate, as a subscription's `backlogSize` is.
async fn size_after(api: Api, names: Names, Body(named): Body<Named>) -> Answer {
    api.require_finalized().await?;
    api.check_single(&names.topic).await?;
    let id = MessageId { ledger: named.ledger_id, entry: named.entry_id };
    let from = if id == MessageId::EARLIEST { id } else { after(id) };
    Ok(Json(json!(if let Outcome::Bytes(bytes) = api.ask(&names.topic, Verb::WeighFrom(from)).await? {
        bytes
    } else {
        0
    })))
}
