//! Finding a message's ID by its time, and the size of what follows an ID. With those an operator decides where to skip to.

use ::topics::MessageId;
use ::topics::admin::{Outcome, Verb};
use axum::Json;
use ledger::WallTime;
use records::TopicName;
use serde::Deserialize;
use serde_json::json;

use crate::api::{Answer, Api};
use crate::failure::Failure;
use crate::input::Body;
use crate::path::{Names, TOPIC};
use crate::route::{Routes, get, put};

/// A search reads no more entries than this in order, so that it ends before its caller gives up. Its answer is then early.
const SCAN_ENTRIES_MAX: usize = 1000;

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
    api.require_finalized().await?;
    api.check_single(topic).await?;
    let found = match api.ask(topic, Verb::Bracket(WallTime(time))).await? {
        Outcome::Bracket { first, last, disorder } => {
            search(&api, topic, time, [first, last], disorder).await?
        }
        _ => MessageId::EARLIEST,
    };
    let partition = topic.partition_index().map_or(-1, i64::from);
    Ok(Json(json!({ "ledgerId": found.ledger, "entryId": found.entry, "partitionIndex": partition })))
}

/// Publish times need not rise. So it leaps only over what the `disorder` up to the `last` entry allows, and reads the rest in order.
async fn search(
    api: &Api,
    topic: &TopicName,
    time: u64,
    [first, last]: [MessageId; 2],
    disorder: u64,
) -> Result<MessageId, Failure> {
    let mut earlier = match entry_at(api, topic, first, 0).await? {
        Some((id, published)) if published < time => id,
        found => return Ok(found.map_or(first, |(id, _)| id)),
    };
    let is_surely_early = |(id, published): &(MessageId, u64)| {
        (id.ledger, id.entry) <= (last.ledger, last.entry) && *published < time.saturating_sub(disorder)
    };
    // Each step is from an ID and not from the start, which retention may move meanwhile.
    let (mut steps, mut is_growing) = (1, true);
    while steps > 0 {
        let next = entry_at(api, topic, earlier, steps).await?.filter(is_surely_early);
        earlier = next.map_or(earlier, |(id, _)| id);
        is_growing &= next.is_some();
        steps = if is_growing { steps * 2 } else { steps / 2 };
    }
    for _ in 0..SCAN_ENTRIES_MAX {
        match entry_at(api, topic, earlier, 1).await? {
            Some((id, published)) if published < time => earlier = id,
            found => return Ok(found.map_or(after(earlier), |(id, _)| id)),
        }
    }
    Ok(after(earlier))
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
