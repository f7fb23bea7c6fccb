//! One entry of a topic, as Pulsar shows it: the payload as the body, and the metadata as headers.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use axum::http::{Extensions, HeaderMap, HeaderName, HeaderValue, StatusCode};
use base64::prelude::{BASE64_STANDARD, Engine};
use message::{Body, Chunk};
use serde::Deserialize;
use topics::MessageId;
use topics::admin::{Outcome, Verb};

use crate::api::Api;
use crate::failure::Failure;
use crate::input::Query;
use crate::path::{Names, TOPIC};
use crate::route::{Routes, get};

/// The last moment that a date with four digits can name.
const MILLIS_MAX: u64 = 253_402_300_799_999;

/// Java's admin library knows it only in this case.
const PROPERTIES: &str = "X-Pulsar-PROPERTY";

/// Java's admin library takes 8 KiB of headers, and the server adds a few of its own.
const JAVA_HEADER_BYTES_MAX: usize = (8 << 10) - 256;

type Entry = Result<(Extensions, HeaderMap, Vec<u8>), Failure>;

pub fn routes() -> Routes {
    Routes::new()
        .route(&format!("{TOPIC}/ledger/{{ledger}}/entry/{{entry}}"), get(by_id))
        .route(&format!("{TOPIC}/subscription/{{subscription}}/position/{{nth}}"), get(by_place))
        .route(&format!("{TOPIC}/examinemessage"), get(examine))
}

async fn by_id(api: Api, names: Names) -> Entry {
    peek(&api, &names, Verb::PeekId(MessageId { ledger: names.get("ledger")?, entry: names.get("entry")? }))
        .await
}

async fn by_place(api: Api, names: Names) -> Entry {
    peek(&api, &names, Verb::PeekUnacked { name: names.get("subscription")?, nth: names.get("nth")? }).await
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Examined {
    initial_position: Option<String>,
    message_position: Option<i64>,
}

/// The nth entry from either end. Pulsar takes whatever it does not understand for the first from the latest.
async fn examine(api: Api, names: Names, Query(examined): Query<Examined>) -> Entry {
    let nth = examined.message_position.unwrap_or(1).max(1);
    let verb = match examined.initial_position.as_deref() {
        Some("earliest") => Verb::PeekFrom { place: MessageId::EARLIEST, steps: nth - 1 },
        _ => Verb::PeekFrom { place: MessageId::LATEST, steps: -nth },
    };
    peek(&api, &names, verb).await
}

async fn peek(api: &Api, names: &Names, verb: Verb) -> Entry {
    let (id, body) = read(api, names, verb).await?;
    show(id, &body, api.is_java).await
}

/// The entry that a verb peeks at.
pub async fn read(api: &Api, names: &Names, verb: Verb) -> Result<(MessageId, Body), Failure> {
    api.check_single(&names.topic).await?;
    match api.ask(&names.topic, verb).await? {
        Outcome::Entry(id, bytes) => Ok((id, Body::new(bytes))),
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
        | Outcome::Transactions(_)
        | Outcome::Bytes(_)
        | Outcome::Bracket { .. }
        | Outcome::Interrupted => Err(Failure::missing(format!("{} has no such message", names.topic))),
    }
}

async fn show(id: MessageId, body: &Body, is_for_java: bool) -> Entry {
    let metadata = body.metadata().map_err(Failure::refused)?;
    let payload =
        body.uncompressed(&metadata).ok_or_else(|| Failure::new(StatusCode::NOT_IMPLEMENTED, sealed(id)))?;
    let properties: BTreeMap<_, _> =
        body.properties().into_iter().map(|pair| (pair.key, pair.value)).collect();
    let flag = |is_set: bool| is_set.then(|| "true".into());
    let schema_version = Some(metadata.schema_version).filter(|version| !version.is_empty());
    let chunk_field =
        |field: fn(Chunk) -> u32| metadata.chunk.map(|chunk| field(chunk).cast_signed().to_string());
    let fields = [
        ("x-pulsar-message-id", Some(id.to_string())),
        ("x-pulsar-publish-time", Some(date_of(metadata.publish_time))),
        ("x-pulsar-producer-name", Some(metadata.producer_name.into())),
        ("x-pulsar-sequence-id", Some(metadata.sequence_id.to_string())),
        ("x-pulsar-num-batch-message", metadata.batch_size.map(|size| size.to_string())),
        ("x-pulsar-partition-key", metadata.partition_key.map(|key| String::from_utf8_lossy(key).into())),
        ("x-pulsar-deliver-at-time", metadata.deliver_at.map(|time| date_of(time.max(0).cast_unsigned()))),
        ("x-pulsar-event-time", body.event_time().map(long_date_of)),
        ("x-pulsar-null-value", flag(body.is_null())),
        ("x-pulsar-partition-key-b64-encoded", flag(metadata.partition_key_is_base64)),
        ("x-pulsar-base64-ordering-key", metadata.ordering_key.map(|key| BASE64_STANDARD.encode(key))),
        (
            "x-pulsar-base64-schema-version-b64encoded",
            schema_version.map(|version| BASE64_STANDARD.encode(version)),
        ),
        (
            "x-pulsar-replicated-from",
            metadata.is_replicated.then(|| String::from_utf8_lossy(metadata.origin).into()),
        ),
        ("x-pulsar-uuid", metadata.chunk.map(|chunk| String::from_utf8_lossy(chunk.uuid).into())),
        ("x-pulsar-chunk-id", chunk_field(|chunk| chunk.index)),
        ("x-pulsar-num-chunks-from-msg", chunk_field(|chunk| chunk.count)),
        (PROPERTIES, serde_json::to_string(&properties).ok().map(|json| in_ascii(&json))),
    ];
    let fields = fields.into_iter().filter_map(|(name, text)| Some((name, text?)));
    let headers = headers_of(fields, is_for_java).map_err(|reason| {
        Failure::new(
            StatusCode::NOT_IMPLEMENTED,
            format!("{id} cannot be shown, since {reason}; use a reader"),
        )
    })?;
    Ok((transport::spell_header(PROPERTIES).await, headers, payload.into_owned()))
}

/// The error says why the caller would not see these fields as they are.
fn headers_of(
    fields: impl Iterator<Item = (&'static str, String)>,
    is_for_java: bool,
) -> Result<HeaderMap, String> {
    let (mut headers, mut bytes) = (HeaderMap::new(), 0);
    for (name, text) in fields {
        bytes += name.len() + ": \r\n".len() + text.len();
        if is_for_java && !text.is_ascii() {
            return Err(format!("Java's admin library cannot read the header {name} unless that is ASCII"));
        }
        // HTTP takes blanks off both ends of a value.
        let is_intact = text.trim_matches([' ', '\t']) == text;
        let value = HeaderValue::from_bytes(text.as_bytes()).ok().filter(|_| is_intact);
        let value = value.ok_or_else(|| format!("HTTP cannot carry its characters in the header {name}"))?;
        headers.insert(HeaderName::try_from(name).expect("each is a header's name"), value);
    }
    if is_for_java && bytes > JAVA_HEADER_BYTES_MAX {
        return Err(
            "its key and properties exceed the 8 KiB of headers that Java's admin library takes".into()
        );
    }
    Ok(headers)
}

/// The same JSON with escapes, since clients do not agree on what a header's other bytes mean.
fn in_ascii(json: &str) -> String {
    let escape = |unit: u16| match u8::try_from(unit) {
        Ok(byte @ b' '..=b'~') => char::from(byte).to_string(),
        _ => format!("\\u{unit:04x}"),
    };
    json.encode_utf16().map(escape).collect()
}

/// Why an entry's payload cannot be shown.
pub fn sealed(id: MessageId) -> String {
    format!("{id} is encrypted, a chunk of a compressed message, or too large to unpack; use a reader")
}

/// Like [`date_of`], for any year. Applications also give event times in microseconds.
fn long_date_of(millis: u64) -> String {
    /// The calendar repeats after 400 years.
    const CYCLE_MILLIS: u64 = 146_097 * 86_400_000;
    let millis = millis.min(i64::MAX.cast_unsigned());
    let date = date_of(millis % CYCLE_MILLIS);
    let (year, rest) = date.split_at(4);
    let year = year.parse::<u64>().expect("a date begins with its year") + millis / CYCLE_MILLIS * 400;
    format!("{}{year}{rest}", if year > 9999 { "+" } else { "" })
}

pub fn date_of(millis: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(millis.min(MILLIS_MAX))).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_shown_as_it_is_or_the_peek_is_refused() {
        let long = "k".repeat(8 << 10);
        for (key, shown_to) in [
            ("berth 4", [true, true]),
            ("G\u{f6}teborg", [true, false]),
            (long.as_str(), [true, false]),
            ("two\nlines", [false, false]),
            ("berth 4 ", [false, false]),
        ] {
            let show = |is_for_java| headers_of([("key", key.to_owned())].into_iter(), is_for_java).ok();
            let shown = [false, true].map(|it| show(it).map(|headers| headers["key"].as_bytes().to_vec()));
            assert_eq!(shown, shown_to.map(|is_shown| is_shown.then(|| key.into())), "{key}");
        }
    }
}
