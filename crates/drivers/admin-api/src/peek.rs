//! One entry of a topic, as Pulsar shows it: the payload as the body, and the metadata as headers.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use axum::http::{HeaderMap, HeaderValue, StatusCode};
use message::Body;
use topics::MessageId;
use topics::admin::{Outcome, Verb};

use crate::api::Api;
use crate::failure::Failure;
use crate::path::{Names, TOPIC};
use crate::route::{Routes, get};

/// The last moment that a date with four digits can name.
const MILLIS_MAX: u64 = 253_402_300_799_999;

type Entry = Result<(HeaderMap, Vec<u8>), Failure>;

pub fn routes() -> Routes {
    Routes::new()
        .route(&format!("{TOPIC}/ledger/{{ledger}}/entry/{{entry}}"), get(by_id))
        .route(&format!("{TOPIC}/subscription/{{subscription}}/position/{{nth}}"), get(by_place))
}

async fn by_id(api: Api, names: Names) -> Entry {
    peek(&api, &names, Verb::PeekId(MessageId { ledger: names.get("ledger")?, entry: names.get("entry")? }))
        .await
}

async fn by_place(api: Api, names: Names) -> Entry {
    peek(&api, &names, Verb::PeekUnacked { name: names.get("subscription")?, nth: names.get("nth")? }).await
}

async fn peek(api: &Api, names: &Names, verb: Verb) -> Entry {
    api.check_single(&names.topic).await?;
    match api.ask(&names.topic, verb).await? {
        Outcome::Entry(id, bytes) => show(id, &Body::new(bytes)),
        Outcome::NoSubscription => Err(Failure::missing(format!("{} has no such subscription", names.topic))),
        Outcome::Done
        | Outcome::Report(_)
        | Outcome::NoEntry
        | Outcome::Mark(_)
        | Outcome::Changed
        | Outcome::ClientsAwaited
        | Outcome::At(_)
        | Outcome::LastId(_)
        | Outcome::UnusedTopic
        | Outcome::SubscriptionExists
        | Outcome::Refused(_)
        | Outcome::NotNow
        | Outcome::Interrupted => Err(Failure::missing(format!("{} has no such message", names.topic))),
    }
}

fn show(id: MessageId, body: &Body) -> Entry {
    let metadata = body.metadata().map_err(Failure::refused)?;
    if metadata.compression != 0 || metadata.is_encrypted {
        let reason =
            format!("{id} is compressed or encrypted, and brokers never unpack a message; use a reader");
        return Err(Failure::new(StatusCode::NOT_IMPLEMENTED, reason));
    }
    let published = UNIX_EPOCH + Duration::from_millis(metadata.publish_time.min(MILLIS_MAX));
    let properties: BTreeMap<_, _> =
        body.properties().into_iter().map(|pair| (pair.key, pair.value)).collect();
    let fields = [
        ("x-pulsar-message-id", Some(id.to_string())),
        ("x-pulsar-publish-time", Some(humantime::format_rfc3339_millis(published).to_string())),
        ("x-pulsar-producer-name", Some(metadata.producer_name.into())),
        ("x-pulsar-sequence-id", Some(metadata.sequence_id.to_string())),
        ("x-pulsar-num-batch-message", metadata.batch_size.map(|size| size.to_string())),
        ("x-pulsar-partition-key", metadata.partition_key.map(|key| String::from_utf8_lossy(key).into())),
        ("x-pulsar-property", serde_json::to_string(&properties).ok()),
    ];
    let mut headers = HeaderMap::new();
    for (name, text) in fields {
        if let Some(value) = text.and_then(|text| HeaderValue::try_from(text).ok()) {
            headers.insert(name, value);
        }
    }
    Ok((headers, body.payload().map_err(Failure::refused)?.to_vec()))
}
